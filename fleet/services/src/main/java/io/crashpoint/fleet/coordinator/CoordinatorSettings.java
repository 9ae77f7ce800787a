package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.Tls;
import io.crashpoint.launcher.AccessToken;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a coordinator listens and whom it serves.
 *
 * @param port 0 for any free port
 * @param tls null for plain HTTP, which is allowed only on loopback
 */
public record CoordinatorSettings(
    String host,
    int port,
    @Nullable SSLContext tls,
    AccessToken submitterToken,
    AccessToken workerToken) {
  public static final String SUBMITTER_TOKEN_FILE = "submitter.token";
  public static final String WORKER_TOKEN_FILE = "worker.token";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";

  public CoordinatorSettings {
    if (tls == null && !Tls.isLoopback(host)) {
      throw new IllegalArgumentException(
          "--host "
              + host
              + " is not loopback, so TLS is required: put tls.crt and tls.key in the --data directory (see docs/fleet-deployment.md)");
    }
    if (submitterToken.getValue().equals(workerToken.getValue())) {
      throw new IllegalArgumentException(
          SUBMITTER_TOKEN_FILE + " and " + WORKER_TOKEN_FILE + " must differ");
    }
  }

  /**
   * Reads the tokens, which it generates if they are missing, and tls.crt and tls.key if they
   * exist.
   */
  public static CoordinatorSettings readDirectory(Path directory, String host, int port)
      throws IOException {
    Path certificateFile = Files.createDirectories(directory).resolve(CERTIFICATE_FILE);
    return new CoordinatorSettings(
        host,
        port,
        Files.exists(certificateFile)
            ? Tls.createServerContext(certificateFile, directory.resolve(KEY_FILE))
            : null,
        AccessToken.readOrCreateFile(directory.resolve(SUBMITTER_TOKEN_FILE)),
        AccessToken.readOrCreateFile(directory.resolve(WORKER_TOKEN_FILE)));
  }

  /** Returns whether an Authorization {@code header} has the worker's or the submitter's token. */
  public boolean acceptsToken(@Nullable String header) {
    return workerToken.matchesHeader(header) || submitterToken.matchesHeader(header);
  }

  /** Returns the JDBC URL in {@code file}, in which @DIRECTORY@ stands for the file's directory. */
  public static String readDatabaseUrl(Path file) throws IOException {
    return Files.readString(file)
        .replace("\uFEFF", "")
        .strip()
        .replace(
            "@DIRECTORY@",
            URLEncoder.encode(
                String.valueOf(file.toAbsolutePath().getParent()), StandardCharsets.UTF_8));
  }
}
