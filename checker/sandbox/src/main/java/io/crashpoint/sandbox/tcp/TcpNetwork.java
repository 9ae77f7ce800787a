package io.crashpoint.sandbox.tcp;

import io.crashpoint.sandbox.names.NameCalls;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hosts of one run. Each has the address that its name resolves to. */
public final class TcpNetwork {
  private final TcpLinks links;
  private final List<TcpHost> hosts = new ArrayList<>();

  public TcpNetwork(TcpLinks links) {
    this.links = links;
  }

  /** Adds a running host, whose id is the number of earlier hosts. */
  public TcpHost addHost(String hostName) {
    try {
      TcpHost host = new TcpHost(this, hosts.size(), NameCalls.getByName(hostName));
      hosts.add(host);
      return host;
    } catch (UnknownHostException exception) {
      throw new IllegalArgumentException("hostName " + hostName + " is invalid", exception);
    }
  }

  InetAddress getCurrentAddress(InetAddress initial) {
    for (TcpHost host : hosts) {
      if (host.getInitialAddress().equals(initial)) {
        return host.getAddress();
      }
    }
    return initial;
  }

  TcpLinks getLinks() {
    return links;
  }

  /** Returns the host that {@code source} reaches at {@code destination}, or null. */
  @Nullable TcpHost findHost(TcpHost source, InetAddress destination) {
    if (destination.isLoopbackAddress() || destination.isAnyLocalAddress()) {
      return source;
    }
    return hosts.stream()
        .filter(host -> host.getAddress().equals(destination))
        .findFirst()
        .orElse(null);
  }
}
