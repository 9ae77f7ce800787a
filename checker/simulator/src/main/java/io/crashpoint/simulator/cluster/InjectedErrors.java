package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The errors that were injected into one incarnation, and the failures that they exempt.
 *
 * <p>An error always exempts a stop or an exception that names it, or just before which it was
 * caught: RocksDB reports a background error at the next write, however late. It exempts any other
 * only until the node has outlived it: after a grace period, the node has synced a file and applied
 * a command.
 */
final class InjectedErrors {
  /** In election timeouts. A failure may pass through several tasks before the node stops. */
  private static final int GRACE_PERIOD = 10;

  /** A library may pass on only the text of an error, so the message identifies it. */
  private static final Pattern INJECTED_MESSAGES =
      Pattern.compile(
          "Input/output error|No space left on device|Too many open files|"
              + FailureCause.STATE_MACHINE_ERROR);

  /** An error in a return value has no message, so the library describes it in its own words. */
  private static final Pattern STORAGE_TERMS =
      Pattern.compile("(?i)IOException|\\b(disks?|space|diskspace)\\b");

  private final RunContext context;
  private final Set<String> failedFileNames = new HashSet<>();

  /** The time of the latest failed call, or -1. */
  private long failedCallMicros = -1;

  /** The short writes whose remainders have not been written. */
  private final List<StorageCall> shortWrites = new ArrayList<>();

  /** The time of the latest failed call or short write. */
  private long errorMicros;

  /** Whether a call failed that {@link java.io.FileDescriptor#sync} reports as "sync failed". */
  private boolean syncFailed;

  private long syncMicros;
  private long applyMicros;

  InjectedErrors(RunContext context) {
    this.context = context;
  }

  /** Records that a storage call or a call of the state machine throws. */
  void recordFailedCall() {
    errorMicros = context.queue().getNowMicros();
    failedCallMicros = errorMicros;
  }

  void recordFailedCall(StorageCall call) {
    recordFailedCall();
    syncFailed |= call.kind() == CallKind.SYNC;
    String path = call.path();
    // A storage call names the root ".", which most messages contain. The library sees it as "/".
    failedFileNames.add(path.equals(".") ? "/" : path.substring(path.lastIndexOf('/') + 1));
  }

  void recordShortWrite(StorageCall write) {
    errorMicros = context.queue().getNowMicros();
    shortWrites.add(write);
  }

  /** Records {@code call}, before any error that is injected into it. */
  void recordCall(StorageCall call) {
    if (call.kind() == CallKind.SYNC || call.kind() == CallKind.DATA_SYNC) {
      syncMicros = context.queue().getNowMicros();
    } else if (call.kind() == CallKind.WRITE && !shortWrites.isEmpty()) {
      shortWrites.removeIf(shortWrite -> isRetry(call, shortWrite));
    }
  }

  /** A retry writes the remainder or the whole range again, so it has the same end. */
  private static boolean isRetry(StorageCall write, StorageCall shortWrite) {
    return write.path().equals(shortWrite.path())
        && write.offset() + write.length() == shortWrite.offset() + shortWrite.length();
  }

  void recordApply() {
    applyMicros = context.queue().getNowMicros();
  }

  /** Returns whether a call failed at or after {@code startMicros}. */
  boolean hasFailedCallSince(long startMicros) {
    return failedCallMicros >= Math.max(0, startMicros);
  }

  /** Returns whether a call failed, or a short write is incomplete. */
  boolean hasError() {
    return failedCallMicros >= 0 || !shortWrites.isEmpty();
  }

  /**
   * Returns whether an error exempts a stop or an exception with {@code cause}.
   *
   * @param blockedUntilMicros the end of the last pause, disk stall or slow call
   */
  boolean isStopExempt(FailureCause cause, long blockedUntilMicros, Incarnation failed) {
    long graceEndMicros =
        Math.max(errorMicros, blockedUntilMicros)
            + context.getElectionTimeouts(GRACE_PERIOD)
            + context.getMicros(EnvironmentSettings.DISK_STALL);
    return hasError()
        && (isErrorNamed(cause.messages(), failed.getDisk())
            || INJECTED_MESSAGES.matcher(failed.getLatestIoMessages()).find()
            || Math.min(syncMicros, applyMicros) <= graceEndMicros);
  }

  private boolean isErrorNamed(String messages, SimulatedDisk disk) {
    return INJECTED_MESSAGES.matcher(messages).find()
        || (syncFailed && containsWord(messages, "sync failed"))
        || (disk.hasErrorWithoutException()
            && (STORAGE_TERMS.matcher(messages).find()
                || failedFileNames.stream().anyMatch(name -> containsWord(messages, name))));
  }

  private static boolean containsWord(String text, String word) {
    return Pattern.compile("(?<!\\w)" + Pattern.quote(word) + "(?!\\w)").matcher(text).find();
  }

  /**
   * Returns whether an error exempts a stall. Only a restart cures that of a target which does not
   * declare {@link Capability#PROGRESS_AFTER_IO_ERROR}.
   */
  boolean isStallExempt(Target target) {
    return target.getCapabilities().contains(Capability.PROGRESS_AFTER_IO_ERROR)
        ? hasFailedCallSince(context.queue().getNowMicros() - context.getLivenessBoundMicros())
        : hasError();
  }
}
