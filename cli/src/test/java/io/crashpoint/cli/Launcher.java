package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.scenario.seed.SeedToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the installed command in real processes, in a working directory of the test's own. */
record Launcher(Path directory, Map<String, String> environment) {
  static final Path ROOT = Path.of(System.getProperty("crashpoint.root"));
  static final Path DECIDING_CASE = ROOT.resolve("examples/retained-voter.yaml");

  /** The line that marks a finding file as recorded by this release. */
  static final String CURRENT_VERSION = "simulation_version: " + SeedToken.VERSION + "\n";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<List<String>, Path> MUTANT_JARS = new ConcurrentHashMap<>();

  record Result(int status, String output, String errors) {
    Result assertStatus(int expected) {
      assertThat(status).as("exit status after%n%s%s", output, errors).isEqualTo(expected);
      return this;
    }

    JsonNode parseOutput() throws IOException {
      return JSON.readTree(output);
    }
  }

  /** Most tests are too short for the optimizing compiler to pay. */
  Launcher(Path directory) {
    this(directory, Map.of("JAVA_OPTS", "-Xmx1g -XX:TieredStopAtLevel=1"));
  }

  /** Returns the library with the catalogue's patches {@code names}. */
  static Path buildMutant(String... names) {
    return MUTANT_JARS.computeIfAbsent(
        List.of(names),
        key -> {
          Stream<Path> patches =
              key.stream().map(name -> ROOT.resolve("mutants/" + name + ".patch"));
          List<String> command =
              Stream.concat(Stream.of(ROOT.resolve("mutants/build")), patches)
                  .map(Path::toString)
                  .toList();
          return Path.of(new Launcher(ROOT).runProcess(command).assertStatus(0).output().strip());
        });
  }

  /** Returns the jar of a Raft library whose recovery throws if {@code condition} holds. */
  Path buildFailingRecovery(String condition) throws IOException {
    String patch =
        Files.readString(ROOT.resolve("checker/report/src/test/browser/markup.patch"))
            .replace("entries.getLastTerm() >= 0", condition);
    Path file = writeFile("failing-recovery.patch", patch);
    List<String> command = List.of(ROOT.resolve("mutants/build").toString(), file.toString());
    return Path.of(runProcess(command).assertStatus(0).output().strip());
  }

  Result runCommand(Object... arguments) {
    return runProcess(
        Stream.concat(
                Stream.of(ROOT.resolve("cli/src/main/bin/crashpoint")), Arrays.stream(arguments))
            .map(String::valueOf)
            .toList());
  }

  Result runProcess(List<String> command) {
    try {
      Path output = Files.createTempFile("crashpoint", ".out");
      Path errors = Files.createTempFile("crashpoint", ".err");
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .directory(directory.toFile())
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile());
      builder.environment().put("CRASHPOINT_HOME", System.getProperty("crashpoint.home"));
      builder.environment().putAll(environment);
      Process process = builder.start();
      try {
        assertThat(process.waitFor(10, TimeUnit.MINUTES)).as("%s ends", command).isTrue();
        return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
      } finally {
        process.destroyForcibly();
        Files.delete(output);
        Files.delete(errors);
      }
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException("cannot run " + command, exception);
    }
  }

  Path writeFile(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  JsonNode readSummary(String outputDirectory) throws IOException {
    return JSON.readTree(directory.resolve(outputDirectory).resolve("summary.json").toFile());
  }
}
