package io.crashpoint.cli;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * One line of mutants/coverage.txt.
 *
 * @param patch "test" if {@code expectedText} names a test method instead
 */
record CoverageMutant(Precondition row, String patch, String expectedText, String config) {
  static List<CoverageMutant> readFile(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(line -> line.split(" \\| "))
        .map(
            fields ->
                new CoverageMutant(
                    Precondition.valueOf(fields[0].toUpperCase(Locale.ROOT).replace('-', '_')),
                    fields[1],
                    fields[2],
                    fields.length > 3 ? fields[3] : ""))
        .toList();
  }

  boolean hasPatch() {
    return !patch.equals("test");
  }

  /** Returns the first seed up to {@code maxSeed} with which the row's check rejects the build. */
  OptionalLong findRejectingSeed(Build build, long maxSeed) {
    return LongStream.rangeClosed(1, maxSeed)
        .filter(seed -> isRejection(runSeed(build, seed)))
        .findFirst();
  }

  RunOutcome runSeed(Build build, long seed) {
    ScenarioFactory factory =
        build.createFactory(ConfigReader.parse("coverage.yaml", "{" + config + "}"));
    return Simulation.runScenario(
        build.target(), factory.createScenario(Schedule.createFresh(0, seed)), RunListener.NONE);
  }

  /** The simulator's checks share sub-cases, so only the text and the script tell them apart. */
  private boolean isRejection(RunOutcome outcome) {
    Violation violation = outcome.violation();
    return violation != null
        && (row.getSimulatorRule() != null
            || Arrays.stream(SubCase.values())
                .anyMatch(
                    subCase ->
                        subCase.getPrecondition() == row
                            && subCase.getRule() == violation.rule()
                            && subCase.getId().equals(violation.cause())))
        && (violation.rule().getId() + "/" + violation.cause() + ": " + violation.message())
            .contains(expectedText);
  }

  @Override
  public String toString() {
    return row.getId();
  }
}
