package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.memory.UnsafeAccess;
import io.crashpoint.sandbox.runtime.EscapeError;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.UndeclaredThrowableException;
import java.net.MalformedURLException;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.xml.sax.XMLReader;

/**
 * Opens what a target's XML document refers to, such as a DTD or an XInclude, on the node's disk.
 * The JDK's XML classes open each reference as a {@link URL}, after their own access checks. So
 * this wraps the JVM's handler of a protocol, to which it passes every other call. It passes the
 * caller's own URL, because parsing its text again can yield another path or host.
 */
final class XmlReferenceHandler extends URLStreamHandler {
  private static final List<String> PROTOCOLS = List.of("file", "ftp", "http", "https");
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** The JDK resolves a reference in a document without a system id against this directory. */
  private static final String REAL_DIRECTORY = Path.of("").toAbsolutePath().toUri().getRawPath();

  private static final MethodHandle OPEN_CONNECTION = findMethod("openConnection", URL.class);
  private static final MethodHandle OPEN_PROXY_CONNECTION =
      findMethod("openConnection", URL.class, Proxy.class);
  private static final MethodHandle EQUALS = findMethod("equals", URL.class, URL.class);
  private static final MethodHandle SAME_FILE = findMethod("sameFile", URL.class, URL.class);
  private static final MethodHandle HASH_CODE = findMethod("hashCode", URL.class);

  private final URLStreamHandler original;
  private final int defaultPort;

  private XmlReferenceHandler(URLStreamHandler original, int defaultPort) {
    this.original = original;
    this.defaultPort = defaultPort;
  }

  /** Precedes each use of a parser, because a new factory of handlers clears the JVM's table. */
  @SuppressWarnings("unchecked")
  static synchronized void installHandlers() {
    var handlers =
        (Map<String, URLStreamHandler>) UnsafeAccess.getStaticField(URL.class, "handlers");
    for (String protocol : PROTOCOLS) {
      if (!(handlers.get(protocol) instanceof XmlReferenceHandler)) {
        int defaultPort = loadDefaultPort(protocol);
        handlers.computeIfPresent(
            protocol, (name, original) -> new XmlReferenceHandler(original, defaultPort));
      }
    }
  }

  /** Also makes the JVM load the handler of {@code protocol}. */
  private static int loadDefaultPort(String protocol) {
    try {
      return new URL(protocol, "", "").getDefaultPort();
    } catch (MalformedURLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  protected int getDefaultPort() {
    return defaultPort;
  }

  @Override
  protected boolean equals(URL first, URL second) {
    return (Boolean) compareInOriginal(EQUALS, first, second);
  }

  @Override
  protected boolean sameFile(URL first, URL second) {
    return (Boolean) compareInOriginal(SAME_FILE, first, second);
  }

  @Override
  protected int hashCode(URL url) {
    return (Integer) compareInOriginal(HASH_CODE, url);
  }

  @Override
  protected URLConnection openConnection(URL url, Proxy proxy) throws IOException {
    return (URLConnection) callOriginal(OPEN_PROXY_CONNECTION, url, proxy);
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    List<Class<?>> callers = Sandbox.isTargetRunning() ? listJdkCallers() : List.of();
    boolean isLocal =
        url.getProtocol().equals("file") && List.of("", "localhost").contains(url.getHost());
    if (!isLocal && callers.stream().anyMatch(XmlReferenceHandler::isXmlClass)) {
      throw blockReference(url);
    }
    // The handler of "jar" opens the real jar of a resource with this one.
    if (callers.isEmpty() || !isXmlClass(callers.get(0))) {
      return (URLConnection) callOriginal(OPEN_CONNECTION, url);
    }
    boolean isInclude =
        callers.stream().anyMatch(type -> type.getPackageName().endsWith(".xinclude"));
    return new URLConnection(url) {
      @Override
      public void connect() {}

      /** The JDK's reader of included text parses this. */
      @Override
      public String getContentType() {
        return "content/unknown";
      }

      @Override
      public InputStream getInputStream() throws IOException {
        try {
          return openFile(url);
        } catch (FileNotFoundException exception) {
          // An XInclude may be optional. Any other file may be installed on a real machine.
          if (isInclude) {
            throw exception;
          }
          throw blockReference(url);
        }
      }
    };
  }

  private static InputStream openFile(URL url) throws IOException {
    try {
      return UrlCalls.openStream(url);
    } catch (FileNotFoundException exception) {
      if (!url.getPath().startsWith(REAL_DIRECTORY)) {
        throw exception;
      }
      // A node's working directory is its root.
      return UrlCalls.openStream(
          new URL("file:/" + url.getPath().substring(REAL_DIRECTORY.length())));
    }
  }

  private static MethodHandle findMethod(String name, Class<?>... parameterTypes) {
    try {
      return UnsafeAccess.getTrustedLookup()
          .unreflect(URLStreamHandler.class.getDeclaredMethod(name, parameterTypes));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot access URLStreamHandler." + name, exception);
    }
  }

  private Object callOriginal(MethodHandle method, Object... arguments) throws IOException {
    try {
      return method.bindTo(original).invokeWithArguments(arguments);
    } catch (IOException | RuntimeException | Error exception) {
      throw exception;
    } catch (Throwable exception) {
      throw new UndeclaredThrowableException(exception);
    }
  }

  private Object compareInOriginal(MethodHandle method, Object... urls) {
    try {
      return callOriginal(method, urls);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the classes between the caller of {@link URL} and the innermost one of the target. */
  private static List<Class<?>> listJdkCallers() {
    return STACK_WALKER.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(type -> type == XmlReferenceHandler.class || type == URL.class)
                .takeWhile(type -> !Sandbox.isTargetClass(type))
                .toList());
  }

  private static boolean isXmlClass(Class<?> type) {
    return type.getModule().equals(XMLReader.class.getModule());
  }

  private static EscapeError blockReference(URL url) {
    return Escapes.blockEscape(
        "an XML document refers to a file or host outside the node's disk;"
            + " remove the reference, or give the parser a resolver that returns a stream: "
            + url);
  }
}
