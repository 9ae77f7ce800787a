package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class MemoryPressureTest {
  private final MemoryPressure pressure = new MemoryPressure(1_000);

  @Test
  void liveDataCausesACollectionForEachHalfOfTheRemainingRoom() {
    assertThat(LongStream.of(700, 760, 760, 870, 890, 940, 950).filter(pressure::recordUse))
        .containsExactly(760L, 890L, 950L);
  }

  @Test
  void effectiveCollectionRestoresTheFirstThreshold() {
    assertThat(LongStream.of(900, 400, 740, 760).filter(pressure::recordUse))
        .containsExactly(900L, 760L);
  }
}
