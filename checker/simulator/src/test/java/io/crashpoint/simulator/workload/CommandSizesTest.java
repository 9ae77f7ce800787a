package io.crashpoint.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandSizesTest {
  @Test
  void recordsEndAtTheNextBoundaryOfTheObservedLog() {
    RunContext context =
        FakeRuns.createContext(
            "traffic: {value_bytes: 600, boundary_percent: 100}\nsteps: [settle]");
    CommandSizes sizes = new CommandSizes(context, context.createRandom("test", 0));
    LogEntry entry = new LogEntry(1, 1, Digests.hashCommand(new byte[50]), null);
    // The record adds 20 bytes to its command, and the file then has 170 bytes.
    sizes.observeEvent(0, new Event.EntryAppended(entry, 0));
    sizes.observeEvent(0, new Event.StorageCalled("WRITE", "log", 100, 70, false));

    List<Integer> fileSizes =
        IntStream.range(0, 1_000)
            .mapToObj(index -> 170 + 20 + 30 + sizes.drawValueBytes(0, 30))
            .toList();

    assertThat(fileSizes).allMatch(size -> size <= 170 + 20 + 30 + 600);
    for (int expected : List.of(511, 512, 513)) {
      assertThat(fileSizes).filteredOn(size -> size == expected).hasSizeGreaterThan(40);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 45, 56", "1, 900, 1100"})
  void onlyAGeneratedRunLimitsItsLargeValues(
      int scriptedStepCount, long minMegabytes, long maxMegabytes) {
    RunContext context =
        FakeRuns.createContext(
            "traffic: {value_bytes: 1MB}\nscenario_seed: 1\nsteps: [settle]\nscripted_steps: "
                + scriptedStepCount);
    CommandSizes sizes = new CommandSizes(context, context.createRandom("test", 0));

    long byteCount =
        IntStream.range(0, 2_000).mapToLong(index -> sizes.drawValueBytes(0, 30)).sum();

    assertThat(byteCount / 1_000_000).isBetween(minMegabytes, maxMegabytes);
  }

  @Test
  void groupsAndRestoredClustersShareOneBudget() {
    RunContext context =
        FakeRuns.createContext(
            "traffic: {value_bytes: 1MB}\nscenario_seed: 1\nsteps: [settle]\nscripted_steps: 0");
    long byteCount = 0;

    for (int group = 0; group < 4; group++) {
      CommandSizes sizes = new CommandSizes(context, context.createRandom("test", group));
      byteCount += IntStream.range(0, 500).mapToLong(index -> sizes.drawValueBytes(0, 30)).sum();
    }

    assertThat(byteCount / 1_000_000).isBetween(45L, 56L);
  }
}
