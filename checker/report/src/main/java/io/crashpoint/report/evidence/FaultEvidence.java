package io.crashpoint.report.evidence;

import io.crashpoint.disk.CrashRequirement;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.model.NodeView;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One crash, I/O error or slow call, and what it did to the disk.
 *
 * @param inTool whether it hit a backup or restore tool, and not a node
 * @param precedingCalls the incarnation's last completed calls that change the disk, oldest first
 * @param faultedCall the call that did not happen or that failed; null for a crash between tasks
 * @param followingCalls after an I/O error, the incarnation's next calls that change the disk
 * @param unsyncedWrites for a power loss, the last write to each file that held unsynced data
 * @param viewBefore the node as the model knew it at that instant, or null during a recovery
 * @param recovered what the node's next finished recovery returned, or null
 */
public record FaultEvidence(
    InjectedFault fault,
    boolean inTool,
    List<TracedCall> precedingCalls,
    @Nullable TracedCall faultedCall,
    List<TracedCall> followingCalls,
    List<TracedCall> unsyncedWrites,
    @Nullable NodeView viewBefore,
    @Nullable RecoveredState recovered) {
  /** A file's size before and after the fault; null where it does not exist. */
  public record FileChange(String path, @Nullable FileSummary before, @Nullable FileSummary after) {
    public boolean isResized() {
      return before == null || after == null || before.size() != after.size();
    }
  }

  public boolean isCrash() {
    return fault.effect().kind().isCrash();
  }

  /** Returns "crash", "I/O error" or "slow call". */
  public String describeKind() {
    return isCrash() ? "crash" : isSlowCall() ? "slow call" : "I/O error";
  }

  /** Returns what became of {@link #faultedCall}. */
  public String describeCallOutcome() {
    return isCrash() ? "never ran" : isSlowCall() ? "delayed" : "failed";
  }

  private boolean isSlowCall() {
    return fault.effect().kind() == FaultKind.SLOW_CALL;
  }

  /** Such a power loss equals a process kill, which is what the finding's disk model says. */
  private boolean isEquivalentToKill() {
    return fault.effect().kind() == FaultKind.POWER_LOSS
        && !fault.halfOpenConnections()
        && classifyLoss() == CrashRequirement.PROCESS_KILL;
  }

  CrashRequirement classifyLoss() {
    return fault.disk().classifyLoss(fault.model(), fault.effect().loss(), fault.keptEffects());
  }

  /** Returns a phrase such as "power-loss (loss: all) on B, phase install". */
  public String formatFault() {
    if (inTool) {
      return fault.effect() + " in or right after a backup or restore tool";
    }
    CallAddress address = fault.address();
    return (isEquivalentToKill() ? "process-kill" : fault.effect().toString())
        + " on "
        + NodeSet.formatNode(fault.node())
        + (address == null
            ? ", between two tasks"
            : ", phase " + ValueType.formatName(address.phase()));
  }

  /** Returns one line for each lost operation and each affected file. */
  public List<String> describeLoss() {
    return isCrash()
        ? fault
            .disk()
            .describeLoss(fault.model(), fault.effect().loss(), fault.keptEffects())
            .stream()
            .map(line -> line.replaceFirst("^lost: ", ""))
            .toList()
        : List.of();
  }

  /** Returns every file that exists before or after the fault, sorted by path. */
  public List<FileChange> compareFiles() {
    SortedMap<String, FileChange> changes = new TreeMap<>();
    for (FileSummary file : fault.disk().listFiles()) {
      changes.put(file.path(), new FileChange(file.path(), file, null));
    }
    for (FileSummary file :
        fault
            .disk()
            .createImage(fault.model(), fault.effect().loss(), fault.keptEffects())
            .listFiles()) {
      changes.merge(
          file.path(),
          new FileChange(file.path(), null, file),
          (existing, unused) -> new FileChange(file.path(), existing.before(), file));
    }
    return List.copyOf(changes.values());
  }

  FaultEvidence withRecovered(RecoveredState state) {
    return new FaultEvidence(
        fault,
        inTool,
        precedingCalls,
        faultedCall,
        followingCalls,
        unsyncedWrites,
        viewBefore,
        state);
  }

  FaultEvidence withFollowingCall(TracedCall call) {
    List<TracedCall> calls = Stream.concat(followingCalls.stream(), Stream.of(call)).toList();
    return new FaultEvidence(
        fault, inTool, precedingCalls, faultedCall, calls, unsyncedWrites, viewBefore, recovered);
  }
}
