package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.seed.Generation;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.target.Capability;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** Pins what schedules expand to under one seed version; -Dcrashpoint.update=true rewrites it. */
class GeneratorVersionTest {
  private static final int SEED_COUNT = 500;
  private static final Path CHECKSUM_FILE =
      Path.of(
          System.getProperty("crashpoint.root"),
          "checker/scenario/src/test/resources/generator-checksum.txt");

  @Test
  void seedsExpandToThePinnedScenarios() throws IOException {
    ScenarioFactory factory =
        new ScenarioFactory(
            ConfigReader.createDefault(), new TestTarget(Capability.values()), "build");
    RandomStream random = new RandomStream(0, "seeds", 0);
    CRC32 checksum = new CRC32();
    for (int index = 0; index < SEED_COUNT; index++) {
      long seed = random.nextLong(Long.MAX_VALUE);
      Generator generator = random.drawElement(List.of(Generator.values()));
      Schedule small =
          Schedule.createFresh(0, seed, new Generation(generator, random.nextBoolean(), index % 3));
      for (Schedule schedule :
          List.of(
              small,
              small.withBranch(new Branch(3, 0, index)).withScaling(),
              Schedule.createFresh(1, seed))) {
        String text =
            factory.formatSeed(schedule)
                + ScenarioWriter.formatScenario(
                    "test", factory.createScenario(schedule), new TreeMap<>());
        checksum.update(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    String version = factory.formatSeed(Schedule.createFresh(0, 0)).substring(0, 2);
    String actual = version + " " + Long.toHexString(checksum.getValue()) + "\n";
    if (Boolean.getBoolean("crashpoint.update")) {
      Files.writeString(CHECKSUM_FILE, actual);
    }
    assertThat(CHECKSUM_FILE)
        .as(
            "the generator changed: raise SeedToken.VERSION if a release has it, and run this test with -Dcrashpoint.update=true")
        .hasContent(actual);
  }
}
