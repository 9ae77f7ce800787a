package io.crashpoint.sandbox.names;

import java.net.InetAddress;
import java.net.URL;
import java.net.URLStreamHandler;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** Keeps {@link URL#equals} and {@link URL#hashCode} from the real resolver, whoever calls them. */
public abstract class SimulatedUrlHandler extends URLStreamHandler {
  @Override
  protected @Nullable InetAddress getHostAddress(URL url) {
    try {
      return url.getHost() == null || url.getHost().isEmpty()
          ? null
          : NameCalls.getByName(url.getHost());
    } catch (UnknownHostException exception) {
      return null;
    }
  }
}
