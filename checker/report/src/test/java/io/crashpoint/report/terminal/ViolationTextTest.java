package io.crashpoint.report.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViolationTextTest {
  /** The switches alternate between the nodes A and B. */
  private static List<ThreadSwitch> createSwitches(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new ThreadSwitch(index, 0, index % 2, "log", "site" + index, 0))
        .toList();
  }

  @Test
  void showsTheLastSwitchesOfTheViolatingNode() {
    assertThat(ViolationText.formatSwitches(createSwitches(100), 0))
        .hasSize(11)
        .startsWith("A, thread 'log' yields at site80")
        .endsWith("A, thread 'log' yields at site98", "and 90 more, earlier or on other nodes");
  }

  @Test
  void showsOtherNodesIfTheViolatingOneHasNoSwitch() {
    assertThat(ViolationText.formatSwitches(createSwitches(100), 2))
        .hasSize(11)
        .contains("B, thread 'log' yields at site99");
  }

  @Test
  void showsAllSwitchesOfAShrunkRun() {
    assertThat(ViolationText.formatSwitches(createSwitches(10), 0)).hasSize(10);
  }
}
