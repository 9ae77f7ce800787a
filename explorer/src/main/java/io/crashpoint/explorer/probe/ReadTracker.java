package io.crashpoint.explorer.probe;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Phase;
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

  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Base classes that only pass one read on. */
  private static final Set<String> FORWARDING_METHODS =
      Set.of(
          "java.io.InputStream.read",
          "java.io.FilterInputStream.read",
          "java.nio.channels.FileChannel.read");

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
                .dropWhile(frame -> !frame.getClassName().startsWith("io.crashpoint.disk."))
                .filter(
                    frame ->
                        frame.getDeclaringClass().getClassLoader()
                            != ReadTracker.class.getClassLoader())
                .filter(
                    frame ->
                        !FORWARDING_METHODS.contains(
                            frame.getClassName() + "." + frame.getMethodName()))
                .findFirst()
                .map(frame -> !frame.getDeclaringClass().getModule().isNamed())
                .orElse(false));
  }
}
