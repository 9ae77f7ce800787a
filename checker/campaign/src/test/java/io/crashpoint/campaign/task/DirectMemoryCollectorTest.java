package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class DirectMemoryCollectorTest {
  @Test
  void collectsDeadBuffersThatExceedMinimumGrowth() {
    DirectMemoryCollector collector = new DirectMemoryCollector(1 << 20);
    WeakReference<ByteBuffer> dead = new WeakReference<>(ByteBuffer.allocateDirect(2 << 20));
    collector.checkBuffers();
    assertThat(dead.get()).isNull();
  }
}
