package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Needs JDK 25. Its failure is a crash of the JVM. */
class WatchedContinuationCheck {
  private static final Duration DURATION = Duration.ofSeconds(10);
  private static final int STACK_DEPTH = 32;

  @Test
  void samplesAThreadThatSwitchesContinuations() throws Exception {
    WatchedTask<Long> task =
        new WatchedTask<>(() -> "the task", WatchedContinuationCheck::switchContinuations);
    WatchedTask.createThread(task).start();
    while (!task.isDone()) {
      assertThat(task.isBlocked()).isFalse();
    }
    assertThat(task.get()).isPositive();
  }

  /** Puts clock readings where the frames of a continuation were, and returns the elapsed time. */
  private static long overwriteStack(int depth) {
    long startNanos = System.nanoTime();
    return depth == 0 ? 0 : Math.max(overwriteStack(depth - 1), System.nanoTime() - startNanos);
  }

  /** Returns the number of continuations, each of which yields once. */
  private static long switchContinuations() {
    try {
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Object scope = scopeType.getConstructor(String.class).newInstance("test");
      Runnable body =
          MethodHandleProxies.asInterfaceInstance(
              Runnable.class,
              MethodHandles.lookup().unreflect(type.getMethod("yield", scopeType)).bindTo(scope));
      Constructor<?> constructor = type.getConstructor(scopeType, Runnable.class);
      Method run = type.getMethod("run");
      long startNanos = System.nanoTime();
      long continuationCount = 0;
      for (; System.nanoTime() - startNanos < DURATION.toNanos(); continuationCount++) {
        Object continuation = constructor.newInstance(scope, body);
        for (int index = 0; index < 2; index++) {
          run.invoke(continuation);
          assertThat(overwriteStack(STACK_DEPTH)).isNotNegative();
        }
      }
      return continuationCount;
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("expected the continuations of JDK 25", exception);
    }
  }
}
