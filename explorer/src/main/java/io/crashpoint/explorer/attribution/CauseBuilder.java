package io.crashpoint.explorer.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.model.Rule;
import io.crashpoint.sandbox.LibraryCode;
import io.crashpoint.scenario.step.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Words one cause, and computes its id.
 *
 * <p>Only a missing sync is identified by its call site alone. In every other case different bugs
 * can give the same site and symptom, so the id also covers the code of the classes that the cause
 * names: an edit of one of them gives a new finding instead of hiding behind a muted one.
 */
final class CauseBuilder {
  private final LibraryCode code;
  private final NodeHistory history;
  private final List<String> keyParts = new ArrayList<>();
  private final Set<String> classNames = new TreeSet<>();
  private final List<Cause.Stack> stacks = new ArrayList<>();

  private double exceptionWeight = 0.8;

  CauseBuilder(LibraryCode code, NodeHistory history) {
    this.code = code;
    this.history = history;
  }

  /**
   * The node relied on {@code effect} before it was durable.
   *
   * @param origin the call that made it, if that is known
   * @param reliance the first action after which its loss breaks a rule, or null
   * @param afterRestart whether a later incarnation than that of {@code origin} relied on it
   */
  Cause createMissingSync(
      LostEffect effect,
      String role,
      @Nullable NodeAction origin,
      @Nullable NodeAction reliance,
      boolean afterRestart) {
    CallKind callKind = effect.operation() == null ? CallKind.WRITE : effect.operation().kind();
    String kind = ValueType.formatName(callKind);
    keyParts.add(kind + " of " + role + (afterRestart ? " before a restart" : ""));
    if (origin != null) {
      addCall("unsynced", origin);
    }
    classNames.clear();
    // An exception in the recovery only detects the loss.
    exceptionWeight = 0.1;
    NodeAction lastWrite = reliance == null ? null : history.findLastWrite(role, reliance);
    if (callKind == CallKind.WRITE
        && lastWrite != null
        && origin != null
        && !lastWrite.formatSite().equals(origin.formatSite())) {
      stacks.add(lastWrite.createStack("last before that", 1));
    }
    if (reliance != null) {
      stacks.add(reliance.createStack("relies on it", 0.5));
    }
    String sync =
        callKind == CallKind.WRITE || callKind == CallKind.TRUNCATE
            ? "a sync of the file"
            : "a directory sync";
    return createCause(
            "unsynced-" + kind,
            "A power loss can undo the %s of %s%s, which is not synced before %s%s."
                .formatted(
                    kind,
                    role,
                    origin == null ? " by formatting or through a mapping" : "",
                    reliance == null ? "the node relies on it" : "the " + reliance.getName(),
                    afterRestart ? " that follows a restart" : ""),
            afterRestart ? sync + " in the recovery" : sync + " after this " + kind)
        .withUnsyncedRole(role);
  }

  /** A crash shows {@code symptom} from {@code start} on, and nothing at the checkpoint before. */
  Cause createWindow(Checkpoint start, NodeAction action, Symptom symptom) {
    NodeAction ioError = start.ioError();
    if (ioError != null && !ioError.equals(action)) {
      // One handler in a recovery often catches the errors of many calls, and then removes data.
      boolean anyError =
          ioError.isInRecovery() && action.isCall(CallKind.DELETE, CallKind.TRUNCATE);
      keyParts.add(anyError ? "error in recovery" : "error on " + ioError.getRole());
      stacks.add(ioError.createStack("failed", 1));
      addAction("then", action);
      return createCause(
          Cause.MISHANDLED_ERROR,
          "After the failed %s, the node goes on to the %s, from which on a crash breaks %s."
              .formatted(ioError.getName(), action.getName(), getRuleId(symptom)),
          "a crash before the " + action.getName());
    }
    addAction("opens the window", action);
    NodeAction request = start.request();
    if (action.isCall(CallKind.DELETE, CallKind.TRUNCATE)) {
      // What recovery makes of the missing data varies; who asked for its removal does not.
      if (request != null) {
        addAction("requested by", request);
      }
    } else {
      addSymptom(symptom);
    }
    return action.getCall() == null
        ? createCause(
            "false-claim",
            "The disk does not hold what the %s promises, so a crash after it breaks %s."
                .formatted(action.getName(), getRuleId(symptom)),
            "a crash before the " + action.getName())
        : createCause(
            "crash-window",
            "A crash right after the %s leaves a disk whose recovery breaks %s."
                .formatted(action.getName(), getRuleId(symptom)),
            "a crash before the " + action.getName());
  }

  /** The recovery that met {@code ioError} passes without it. */
  Cause createRecoveryError(NodeAction ioError, Symptom symptom) {
    keyParts.add("recovery");
    addAction("failed", ioError);
    return createCause(
        Cause.MISHANDLED_ERROR,
        "Recovery goes on after the failed %s, and breaks %s."
            .formatted(ioError.getName(), getRuleId(symptom)),
        "the same recovery without the error");
  }

  /** No change of a crash removes {@code symptom}. */
  Cause createProtocolCause(Symptom symptom) {
    NodeAction offender = history.getOffendingAction();
    addSymptom(symptom);
    String summary = "The node breaks %s; no crash or loss of data explains it.";
    if (!history.getFailureFrames().isEmpty()) {
      summary =
          "An exception in " + history.getFailureFrames().get(0).formatMethod() + " breaks %s.";
    } else if (offender != null
        && !offender.listSite().isEmpty()
        && symptom.failureSite().isEmpty()) {
      keyParts.add(offender.formatSite());
      addClasses(offender);
      stacks.add(offender.createStack("offending", 0.4));
      summary = "The " + offender.getName() + " breaks %s; no loss of data explains it.";
    }
    NodeAction change = history.getLastHistoryChange();
    if (change != null && symptom.violation().rule() == Rule.WRONG_VOTERS) {
      stacks.add(change.createStack("last change of its history", 0.8));
    }
    if (classNames.isEmpty()) {
      // A stall names no code, so any edit may have changed its cause.
      keyParts.add(RunResult.formatDigest(code.hashLibrary()));
    }
    return createCause(getRuleId(symptom), summary.replace("%s", getRuleId(symptom)), "");
  }

  private void addSymptom(Symptom symptom) {
    keyParts.add(symptom.formatKey());
    symptom.findThrowingClass().ifPresent(classNames::add);
    symptom.findClaimType().map(history::findFirstClaim).ifPresent(this::addClasses);
  }

  private void addAction(String label, NodeAction action) {
    keyParts.add(action.getName());
    addCall(label, action);
  }

  /** A helper often renames what another class wrote, so a rename includes its file's creation. */
  private void addCall(String label, NodeAction action) {
    NodeAction creation = history.findCreation(action);
    keyParts.add(action.formatSite());
    addClasses(action);
    stacks.add(action.createStack(label, 1));
    if (creation != null) {
      keyParts.add(creation.formatSite());
      addClasses(creation);
      stacks.add(creation.createStack("its file", 1));
    }
  }

  private void addClasses(NodeAction action) {
    action.listSite().forEach(frame -> classNames.add(frame.getTopLevelName()));
  }

  private Cause createCause(String kind, String summary, String repair) {
    classNames.forEach(
        name -> keyParts.add(name + "@" + RunResult.formatDigest(code.hashClass(name))));
    if (!history.getFailureFrames().isEmpty()) {
      stacks.add(new Cause.Stack("exception", exceptionWeight, history.getFailureFrames()));
    }
    return Cause.create(kind, String.join("; ", keyParts), summary, repair, List.copyOf(stacks));
  }

  private static String getRuleId(Symptom symptom) {
    return symptom.violation().rule().getId();
  }
}
