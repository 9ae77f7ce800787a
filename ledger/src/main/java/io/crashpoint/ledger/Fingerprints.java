package io.crashpoint.ledger;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Hashes everything that results depend on, so that results are never shared across a change. */
public final class Fingerprints {
  /** One class of each module whose code determines a result. */
  private static final List<Class<?>> CHECKER_CLASSES =
      List.of(
          Event.class,
          Verdict.class,
          Loss.class,
          Target.class,
          Schedule.class,
          TargetBundle.class,
          Simulation.class,
          Campaign.class);

  private Fingerprints() {}

  /** Returns the content hash of the checker's own code. */
  public static String computeCheckerId() {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    for (Class<?> type : CHECKER_CLASSES) {
      try (Stream<Path> paths =
          Files.walk(Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
        for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
          hash.putByteArray(Files.readAllBytes(file));
        }
      } catch (IOException | URISyntaxException exception) {
        throw new IllegalStateException(
            "cannot read the code of " + type + ": " + exception, exception);
      }
    }
    return RunResult.formatDigest(hash.getAsLong());
  }

  /** Returns the hash of the checker, the build, the configuration and every option. */
  public static String computeFingerprint(Campaign campaign, String checkerId) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    hash.putString(checkerId).putString(campaign.buildId()).putString(campaign.config().text());
    campaign.config().corpus().forEach(hash::putString);

    for (Option<?> option : Option.listOptions()) {
      hash.putString(campaign.config().getValue(option).toString());
    }
    return RunResult.formatDigest(hash.getAsLong());
  }
}
