package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventQueueTest {
  private final EventQueue queue = new EventQueue();
  private final List<String> order = new ArrayList<>();

  @Test
  void runsActionsByTimeAndThenInSchedulingOrder() {
    queue.scheduleAt(20, () -> order.add("late"));
    queue.scheduleAt(10, () -> order.add("first"));
    queue.scheduleAt(10, () -> order.add("second"));
    assertThat(queue.runUntil(() -> order.size() == 3, 100)).isTrue();
    assertThat(order).containsExactly("first", "second", "late");
    assertThat(queue.getNowMicros()).isEqualTo(20);
  }

  @Test
  void stopsAtTheTimeout() {
    queue.scheduleAt(20, () -> order.add("late"));
    assertThat(queue.runUntil(() -> !order.isEmpty(), 15)).isFalse();
    assertThat(queue.getNowMicros()).isEqualTo(15);
  }

  @Test
  void runsNothingAfterAHalt() {
    queue.scheduleAt(1, queue::haltRun);
    queue.scheduleAt(2, () -> order.add("late"));
    assertThat(queue.runUntil(() -> false, 100)).isFalse();
    assertThat(order).isEmpty();
  }

  @Test
  void keepsTheSchedulingOrderOfABurst() {
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      String name = "action " + index;
      expected.add(name);
      queue.scheduleAt(index / 300, () -> order.add(name));
    }

    queue.advanceTime(100);

    assertThat(order).isEqualTo(expected);
  }
}
