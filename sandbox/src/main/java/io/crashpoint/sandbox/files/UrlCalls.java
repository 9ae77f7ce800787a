package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** Keeps a {@link URL} from reaching the host's files or the network. */
public final class UrlCalls {
  private static final Set<String> EXTERNAL_PROTOCOLS = Set.of("file", "ftp", "http", "https");

  private UrlCalls() {}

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
