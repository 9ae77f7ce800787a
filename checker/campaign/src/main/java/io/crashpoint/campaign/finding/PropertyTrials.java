package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.LibraryProperties;
import io.crashpoint.explorer.RunResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Finds the -D options that a finding needs although no jar names them. A library may compute a
 * name, iterate over all, or read one in an unmodified class, so each trial has a JVM that lacks
 * the option. The trials wait for {@code pool}, so they cannot run in a watched task.
 *
 * @param overdue once true, every untested option counts as needed
 */
public record PropertyTrials(Build build, ReplayJvmPool pool, BooleanSupplier overdue) {
  /** Returns the options without which {@code fileText} does not replay to {@code traceDigest}. */
  public List<String> findNeededNames(String fileText, long traceDigest) {
    List<String> names = LibraryProperties.listUnnamedOptions(build);
    if (names.isEmpty() || hasSameTrace(fileText, traceDigest, names)) {
      return List.of();
    }
    List<String> neededNames =
        names.stream()
            .filter(
                name -> names.size() == 1 || !hasSameTrace(fileText, traceDigest, List.of(name)))
            .toList();
    // Each of two options may suffice, so that no single omission changes the trace.
    return neededNames.isEmpty() ? names : neededNames;
  }

  private boolean hasSameTrace(String fileText, long traceDigest, List<String> omittedNames) {
    if (overdue.getAsBoolean()) {
      return false;
    }
    try {
      Path file = Files.createTempFile("crashpoint-finding", ".yaml");
      try {
        return pool.replayFile(Files.writeString(file, fileText), omittedNames, overdue)
            .traceDigest()
            .equals(RunResult.formatDigest(traceDigest));
      } catch (IOException | CancellationException failedReplay) {
        // The target may not even load without these options.
        return false;
      } finally {
        Files.delete(file);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
