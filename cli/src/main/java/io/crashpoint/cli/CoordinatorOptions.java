package io.crashpoint.cli;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.task.CheckerId;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to coordinators. */
final class CoordinatorOptions {
  @Option(
      names = "--coordinator",
      paramLabel = "URL",
      split = ",",
      description =
          "A coordinator of the fleet. May be repeated. The token is read from CRASHPOINT_TOKEN.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--certificate",
      paramLabel = "FILE",
      defaultValue = "${env:CRASHPOINT_CERTIFICATE}",
      description =
          "The PEM certificate to trust for https (default: CRASHPOINT_CERTIFICATE, or the JDK's).")
  private @Nullable Path certificateFile;

  boolean isPresent() {
    return !urls.isEmpty();
  }

  CoordinatorClient createClient() {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("--coordinator URL is required");
    }
    AccessToken token = AccessToken.findInEnvironment();
    if (token == null) {
      throw new IllegalArgumentException(
          "set "
              + AccessToken.ENVIRONMENT_VARIABLE
              + " to the content of the coordinator's token file");
    }
    // An undefined variable of a CI job is empty.
    Path certificate = Path.of("").equals(certificateFile) ? null : certificateFile;
    return new CoordinatorClient(urls, token, certificate, CheckerId.computeId());
  }

  /** Parses the {@code text} of the duration option {@code name}. */
  static Duration parseDuration(String name, String text) {
    return Main.parseOption(
        name, text, ValueType.createDuration(Duration.ZERO, Duration.ofHours(100_000)));
  }
}
