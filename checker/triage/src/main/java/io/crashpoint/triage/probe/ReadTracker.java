package io.crashpoint.triage.probe;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Phase;
import java.io.FilterInputStream;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the later reads of a recovery that have the same address on every JDK. A JDK class between
 * the library and the disk, such as a reader, chooses its own buffer size, and so shifts the
 * occurrence of each later read of that file role.
 */
public final class ReadTracker {
  /** Bounds the cost, which is a walk of a few stack frames for each read. */
  private static final int MAX_OCCURRENCE = 64;

  /** The checker's frames between a library and this class, so that one batch fetches them all. */
  private static final int EXPECTED_FRAME_COUNT = 20;

  private static final StackWalker WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE), EXPECTED_FRAME_COUNT);

  /** Base classes that only pass one read on. */
  private static final Set<Class<?>> FORWARDING_CLASSES =
      Set.of(InputStream.class, FilterInputStream.class, FileChannel.class);

  /** The node, incarnation and role of each series of reads that a JDK class took part in. */
  private final Set<List<Object>> shiftedSeries = new HashSet<>();

  private boolean stable;

  /** Must be called for each storage call, from within that call. */
  public void recordCall(CallAddress address) {
    stable = address.isJdkIndependent();
    if (address.call() == CallKind.READ
        && address.phase() == Phase.RECOVERY
        && address.occurrence() <= MAX_OCCURRENCE) {
      List<Object> series = List.of(address.node(), address.incarnation(), address.role());
      if (!shiftedSeries.contains(series) && isCalledDirectly()) {
        stable = true;
      } else {
        shiftedSeries.add(series);
      }
    }
  }

  /** Returns whether the latest call has the same address on every JDK. */
  public boolean isLatestCallStable() {
    return stable;
  }

  /** Returns whether the innermost caller outside the checker is a class of the target. */
  private static boolean isCalledDirectly() {
    return WALKER.walk(
        frames ->
            frames
                .filter(frame -> !isPassedThrough(frame))
                .findFirst()
                .map(frame -> !frame.getDeclaringClass().getModule().isNamed())
                .orElse(false));
  }

  /** Asks for the name of a method last, because the JVM resolves it on demand. */
  private static boolean isPassedThrough(StackWalker.StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return type.getClassLoader() == ReadTracker.class.getClassLoader()
        || (FORWARDING_CLASSES.contains(type) && frame.getMethodName().equals("read"));
  }
}
