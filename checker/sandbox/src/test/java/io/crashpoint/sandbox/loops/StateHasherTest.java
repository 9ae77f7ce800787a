package io.crashpoint.sandbox.loops;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.loops.prometheus.SharedCounter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateHasherTest {
  @Test
  void metricThatAParallelRunChangesIsNoPartOfTheState() {
    SharedCounter metric = new SharedCounter();
    long[] ownCounter = new long[1];
    List<Object> roots = List.of(metric, ownCounter);
    long expectedHash = hashObjects(roots);

    metric.count++;
    assertThat(hashObjects(roots)).isEqualTo(expectedHash);
    ownCounter[0]++;
    assertThat(hashObjects(roots)).isNotEqualTo(expectedHash);
  }

  private static long hashObjects(List<Object> roots) {
    return new StateHasher(100, 100).hashObjects(roots);
  }
}
