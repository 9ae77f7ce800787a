package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DirectMemoryCollectorTest {
  @Test
  void collectsDeadBuffersThatExceedMinimumGrowth() {
    DirectMemoryCollector collector = new DirectMemoryCollector(1 << 20, () -> {});
    WeakReference<ByteBuffer> dead = new WeakReference<>(ByteBuffer.allocateDirect(2 << 20));
    collector.checkBuffers(DirectMemoryCollector.getUsedBytes());
    assertThat(dead.get()).isNull();
  }

  @Test
  void trimsOnceTheFreedBytesAddUpToMinimumGrowth() {
    AtomicInteger trimCount = new AtomicInteger();
    DirectMemoryCollector collector = new DirectMemoryCollector(100, trimCount::incrementAndGet);

    LongStream.of(60, 0, 60).forEach(collector::checkBuffers);
    assertThat(trimCount).hasValue(0);
    LongStream.of(0, 60, 0).forEach(collector::checkBuffers);
    assertThat(trimCount).hasValue(1);
  }
}
