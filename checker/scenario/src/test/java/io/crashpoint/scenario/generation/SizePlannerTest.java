package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.distribution.SizeDistribution;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizePlannerTest {
  private static final String LARGE = "traffic: {large_size_percent: 100}\n";
  private static final int MAX_COMMAND_BYTES = 2_000_000;
  private static final long CONSTANT = 77_777;
  private static final Target TARGET =
      new TestTarget(Capability.PROGRESS_UNDER_LOAD) {
        @Override
        public SizeLimits getSizeLimits() {
          return new SizeLimits(MAX_COMMAND_BYTES, 5_000_000, 100_000, 3_000, 2_000);
        }

        @Override
        public List<Long> listSizeBoundaries() {
          return List.of(CONSTANT);
        }
      };

  @Test
  void commandsReachTheLimitAndTheConstants() {
    List<Long> sizes =
        listSteps(LARGE, TARGET, Step.WriteSized.class).map(Step.WriteSized::bytes).toList();

    assertThat(sizes)
        .contains(CONSTANT - 1, CONSTANT, CONSTANT + 1)
        .contains(MAX_COMMAND_BYTES - 1L, (long) MAX_COMMAND_BYTES, MAX_COMMAND_BYTES + 1L)
        .allMatch(size -> size <= MAX_COMMAND_BYTES + 1);
  }

  @Test
  void snapshotsAndCountsStayWithinTheLimits() {
    List<Scenario> scenarios = listScenarios(LARGE, TARGET);

    assertThat(
            scenarios.stream().map(run -> run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES)))
        .allMatch(bytes -> bytes <= 5_000_000)
        .anyMatch(bytes -> bytes > 1_000_000);
    assertThat(scenarios.stream().map(run -> run.settings().getSnapshotChunkCount()))
        .allMatch(count -> count <= 2_001)
        .anyMatch(count -> count > 1_000);
    assertThat(listSteps(LARGE, TARGET, Step.Burst.class).map(Step.Burst::count))
        .allMatch(count -> count <= 3_000)
        .anyMatch(count -> count > 1_000);
  }

  @Test
  void fewSnapshotsExceed32BitOffsetsAndTheirRunsTakeOnlyOne() {
    Target unlimited =
        new TestTarget() {
          @Override
          public SizeLimits getSizeLimits() {
            return new SizeLimits(0, Long.MAX_VALUE, 1 << 20, 0);
          }
        };

    assertThat(listScenarios(LARGE, unlimited))
        .filteredOn(run -> run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES) > 1L << 31)
        .hasSizeBetween(10, 60)
        .anyMatch(run -> run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES) > 1L << 32)
        .allMatch(run -> run.steps().stream().filter(Step.Snapshot.class::isInstance).count() == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", value_bytes: 9KB"})
  void theProductsOfSizesAndCountsAreBounded(String givenSetting) {
    Target unlimited =
        new TestTarget(Capability.values()) {
          @Override
          public SizeLimits getSizeLimits() {
            return new SizeLimits(16 << 20, Long.MAX_VALUE, 1 << 20, 70_000);
          }
        };
    ScenarioFactory factory =
        createFactory("traffic: {large_size_percent: 100" + givenSetting + "}", unlimited);
    long maxBurstCount = 0;
    for (long seed = 0; seed < 5_000; seed++) {
      Scenario run = factory.createScenario(TestSchedules.createSwarm(seed));
      long burstCount =
          run.steps().stream()
              .mapToLong(step -> step instanceof Step.Burst burst ? burst.count() : 0)
              .max()
              .orElseThrow();
      maxBurstCount = Math.max(maxBurstCount, burstCount);
      assertThat(burstCount * run.settings().getLong(TrafficSettings.VALUE_BYTES))
          .isLessThan(32L << 20);
      if (run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES) > 8 << 20
          || run.settings().getSnapshotChunkCount() > 2_000) {
        assertThat(run.steps()).filteredOn(Step.Snapshot.class::isInstance).hasSize(1);
      }
    }
    assertThat(maxBurstCount).isGreaterThan(3_000);
  }

  @Test
  void severalCommandsTogetherExceedTheLimit() {
    assertThat(listSteps(LARGE, TARGET, Step.WriteSized.class))
        .anyMatch(write -> write.bytes() * write.count() == MAX_COMMAND_BYTES * 5L / 4);
  }

  @Test
  void givenSettingsAreKept() {
    String text = "traffic: {large_size_percent: 50, value_bytes: 9}\nsnapshot: {bytes: 3KB}";

    assertThat(listSteps(text, TARGET, Step.WriteSized.class)).isEmpty();
    assertThat(listScenarios(text, TARGET))
        .allMatch(run -> run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES) == 3_000);
  }

  @Test
  void targetWithoutDeclarationsGetsNoLargeSizeAndNoLoad() {
    assertThat(listSteps(LARGE, new TestTarget(), Step.WriteSized.class)).isEmpty();
    assertThat(listSteps("seed: 1", new TestTarget(), Step.SettleUnderLoad.class)).isEmpty();
    assertThat(listSteps("seed: 1", TARGET, Step.SettleUnderLoad.class)).isNotEmpty();
  }

  @Test
  void everyScenarioSurvivesItsFindingFile() {
    String text = "traffic: {large_size_percent: 50, load_percent: 100}";
    for (Scenario scenario : listScenarios(text, TARGET).subList(0, 100)) {
      String file = ScenarioWriter.formatScenario("test", scenario, new TreeMap<>());
      Scenario parsed = createFactory(file, TARGET).createScenario(Schedule.createFresh(0, 0));

      assertThat(ScenarioWriter.formatScenario("test", parsed, new TreeMap<>())).isEqualTo(file);
    }
  }

  @Test
  void eachOrderOfMagnitudeGetsASimilarCost() {
    SizeDistribution distribution = new SizeDistribution(new RandomStream(1, "test", 0), List.of());
    long[] costs = new long[7];
    LongStream.generate(() -> distribution.drawValue(10, 1_000_001_000, 100))
        .limit(200_000)
        .filter(value -> value < 1_000_000)
        .forEach(value -> costs[(int) Math.log10(value)] += 100 + value);

    for (int exponent = 2; exponent < 6; exponent++) {
      assertThat(costs[exponent]).isBetween(costs[2] / 2, costs[2] * 2);
    }
  }

  private static ScenarioFactory createFactory(String text, Target target) {
    return new ScenarioFactory(ConfigReader.parse("test.yaml", text), target, "build");
  }

  private static List<Scenario> listScenarios(String text, Target target) {
    ScenarioFactory factory = createFactory(text, target);
    return IntStream.range(0, 3_000)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)))
        .toList();
  }

  private static <T extends Step> Stream<T> listSteps(String text, Target target, Class<T> type) {
    return listScenarios(text, target).stream()
        .flatMap(scenario -> scenario.steps().stream())
        .filter(type::isInstance)
        .map(type::cast);
  }
}
