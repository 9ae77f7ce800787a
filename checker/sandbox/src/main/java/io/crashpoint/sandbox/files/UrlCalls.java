package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.management.JvmRegistration;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLDecoder;
import java.net.URLStreamHandler;
import java.net.URLStreamHandlerFactory;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link URL} from reaching the host's files or the network. */
public final class UrlCalls {
  private static final Set<String> EXTERNAL_PROTOCOLS = Set.of("file", "ftp", "http", "https");

  private static final JvmRegistration<HandlerCache> HANDLERS =
      new JvmRegistration<>(
          HandlerCache.class,
          () ->
              URL.setURLStreamHandlerFactory(
                  protocol ->
                      findHandler(protocol) == null ? null : new DispatchingHandler(protocol)));

  private record HandlerCache(
      URLStreamHandlerFactory factory, Map<String, URLStreamHandler> handlersByProtocol) {}

  /** The JDK keeps one handler for each protocol. This one calls that of the calling target. */
  private static final class DispatchingHandler extends URLStreamHandler {
    private final String protocol;

    DispatchingHandler(String protocol) {
      this.protocol = protocol;
    }

    @Override
    protected URLConnection openConnection(URL url) throws IOException {
      return bindHandler(url).openConnection();
    }

    @Override
    protected URLConnection openConnection(URL url, Proxy proxy) throws IOException {
      return bindHandler(url).openConnection(proxy);
    }

    /**
     * Before this call, {@code url} has the fields of a relative {@code spec}'s context, or none.
     */
    @Override
    protected void parseURL(URL url, String spec, int startIndex, int endIndex) {
      try {
        URL parsed = new URL(url.getFile() == null ? null : bindHandler(url), spec, getHandler());
        setURL(
            url,
            protocol,
            parsed.getHost(),
            parsed.getPort(),
            parsed.getAuthority(),
            parsed.getUserInfo(),
            parsed.getPath(),
            parsed.getQuery(),
            parsed.getRef());
      } catch (MalformedURLException exception) {
        throw new IllegalArgumentException(exception.getMessage(), exception);
      }
    }

    @Override
    protected int getDefaultPort() {
      try {
        return new URL(protocol, "", -1, "", getHandler()).getDefaultPort();
      } catch (MalformedURLException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    protected String toExternalForm(URL url) {
      return bindHandler(url).toExternalForm();
    }

    @Override
    protected boolean equals(URL url, URL other) {
      return bindHandler(url).equals(bindHandler(other));
    }

    @Override
    protected boolean sameFile(URL url, URL other) {
      return bindHandler(url).sameFile(bindHandler(other));
    }

    @Override
    protected int hashCode(URL url) {
      return bindHandler(url).hashCode();
    }

    /** Returns a copy of {@code url} with the target's handler. */
    private URL bindHandler(URL url) {
      if (!url.getProtocol().equals(protocol)) {
        return url;
      }
      String file =
          Objects.toString(url.getFile(), "") + (url.getRef() == null ? "" : "#" + url.getRef());
      try {
        // Only the parser can set the user information.
        return url.getUserInfo() == null
            ? new URL(protocol, url.getHost(), url.getPort(), file, getHandler())
            : new URL(null, super.toExternalForm(url), getHandler());
      } catch (MalformedURLException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    private URLStreamHandler getHandler() throws MalformedURLException {
      URLStreamHandler handler = findHandler(protocol);
      if (handler == null) {
        throw new MalformedURLException("unknown protocol: " + protocol);
      }
      return handler;
    }
  }

  private UrlCalls() {}

  @Replaces(URL.class)
  public static void setURLStreamHandlerFactory(@Nullable URLStreamHandlerFactory factory) {
    if (factory != null) {
      HANDLERS.registerValue(new HandlerCache(factory, new ConcurrentHashMap<>()));
    }
  }

  private static @Nullable URLStreamHandler findHandler(String protocol) {
    HandlerCache cache = HANDLERS.findValue();
    if (cache == null) {
      return null;
    }
    if (!cache.handlersByProtocol.containsKey(protocol)) {
      // The factory can be preempted, so it must not run under the lock of computeIfAbsent.
      URLStreamHandler handler = cache.factory.createURLStreamHandler(protocol);
      if (handler != null) {
        cache.handlersByProtocol.putIfAbsent(protocol, handler);
      }
    }
    return cache.handlersByProtocol.get(protocol);
  }

  @Replaces(URL.class)
  public static InputStream openStream(URL url) throws IOException {
    return url.getProtocol().equals("file")
        ? new SimulatedFileInputStream(
            URLDecoder.decode(url.getPath().replace("+", "%2B"), StandardCharsets.UTF_8))
        : openConnection(url).getInputStream();
  }

  @Replaces(URL.class)
  public static URLConnection openConnection(URL url) throws IOException {
    if (EXTERNAL_PROTOCOLS.contains(url.getProtocol())) {
      Escapes.reportEscape("a connection to " + url);
    }
    return url.openConnection();
  }
}
