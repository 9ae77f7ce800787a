package io.crashpoint.transport;

import java.net.URI;

/** The host and TCP port at which a node serves both clients and peers. */
public record NodeAddress(String host, int port) {
  /** Parses {@code HOST:PORT}; an IPv6 address is written in brackets. */
  public static NodeAddress parseAddress(String text) {
    if (text.matches("[^/@?#]+:[0-9]{1,5}")) {
      URI uri = URI.create("http://" + text);
      if (uri.getHost() != null && uri.getPort() >= 1 && uri.getPort() <= 65_535) {
        return new NodeAddress(uri.getHost(), uri.getPort());
      }
    }
    throw new IllegalArgumentException("address '" + text + "' is not HOST:PORT");
  }

  public String formatUrl() {
    return "http://" + this;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
