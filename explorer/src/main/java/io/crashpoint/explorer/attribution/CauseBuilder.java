package io.crashpoint.explorer.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.model.Rule;
import io.crashpoint.sandbox.LibraryCode;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the summary of one cause, and computes its id.
 *
 * <p>Different bugs can give the same site and symptom, so the id also covers code: the methods
 * that the cause names, their callers and their classes. An edit there gives a new finding instead
 * of hiding behind a muted one.
 */
final class CauseBuilder {
  private final LibraryCode code;
  private final NodeHistory history;
  private final List<String> keyParts = new ArrayList<>();
  private final Set<String> classNames = new TreeSet<>();
  private final Set<String> methodNames = new TreeSet<>();
  private final List<Cause.Stack> stacks = new ArrayList<>();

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

    NodeAction lastWrite = reliance == null ? null : history.findLastWrite(role, reliance);
    if (callKind == CallKind.WRITE
        && lastWrite != null
        && origin != null
        && !lastWrite.formatSite().equals(origin.formatSite())) {
      stacks.add(lastWrite.createStack("last before that", Cause.StackKind.ACTION));
    }
    if (reliance != null) {
      stacks.add(reliance.createStack("relies on it", Cause.StackKind.RELIANCE));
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

  /**
   * A crash shows {@code symptom} from {@code start} on, and nothing at the checkpoint before.
   *
   * @param ioError the earlier failed call that the window needs, or null
   */
  Cause createWindow(
      Checkpoint start, NodeAction action, Symptom symptom, @Nullable NodeAction ioError) {
    if (ioError != null && history.isShortWrite(ioError) && !ioError.listSite().isEmpty()) {
      return createShortWrite(ioError, symptom);
    }
    if (ioError != null) {
      // One handler in a recovery often catches the errors of many calls, and then removes data.
      boolean anyError =
          ioError.isInRecovery() && action.isCall(CallKind.DELETE, CallKind.TRUNCATE);
      keyParts.add(anyError ? "error in recovery" : "error on " + ioError.getRole());
      stacks.add(ioError.createStack("failed", Cause.StackKind.FAULT));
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
        stacks.add(request.createStack("requested by", Cause.StackKind.ACTION));
      }
      if (request != null && request.getName().startsWith("install")) {
        keyParts.add("during an install");
        addCode(request);
      } else {
        addReporters(Event.LogTruncated.class);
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

  /** The method that ignores a byte count is the bug, whichever file it writes. */
  private Cause createShortWrite(NodeAction write, Symptom symptom) {
    CodeLocation caller = write.listSite().get(0);
    keyParts.add("short write in " + caller.formatMethod());
    classNames.add(caller.getTopLevelName());
    stacks.add(write.createStack("failed", Cause.StackKind.FAULT));
    return createCause(
        Cause.MISHANDLED_ERROR,
        "The rest of a short %s is never written, so a later recovery breaks %s."
            .formatted(write.getName(), getRuleId(symptom)),
        "a crash before the data is used");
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
    NodeAction change =
        symptom.violation().rule() == Rule.WRONG_VOTERS ? history.getLastHistoryChange() : null;
    if (change == null) {
      addSymptom(symptom);
    } else {
      // The change tells the bugs apart; the sub-case depends on which voters it happened to leave.
      addReporters(Event.ConfigurationChanged.class);
    }
    String summary = "The node breaks %s; no repair was found.";
    if (!history.getFailureFrames().isEmpty()) {
      summary =
          "An exception in " + history.getFailureFrames().get(0).formatMethod() + " breaks %s.";
    } else if (offender != null
        && !offender.listSite().isEmpty()
        && symptom.failureSite().isEmpty()) {
      // Wrong voters show at whichever message the node sends next.
      if (symptom.violation().rule() != Rule.WRONG_VOTERS) {
        keyParts.add(offender.formatSite());
        addCode(offender);
      }
      stacks.add(offender.createStack("offending", Cause.StackKind.ACTION));
      summary = "The " + offender.getName() + " breaks %s; no repair was found.";
    }
    if (change != null) {
      keyParts.add("after " + change.getName());
      addCode(change);
      stacks.add(change.createStack("last change of its history", Cause.StackKind.ACTION));
    }

    return createCause(getRuleId(symptom), summary.replace("%s", getRuleId(symptom)), "");
  }

  private void addSymptom(Symptom symptom) {
    keyParts.add(symptom.formatKey());
    symptom.findThrowingClass().ifPresent(classNames::add);
    symptom.findClaimType().ifPresent(this::addReporters);
  }

  private void addReporters(Class<?> claimType) {
    code.listReporters(claimType)
        .forEach(method -> classNames.add(LibraryCode.getClassName(method)));
  }

  private void addAction(String label, NodeAction action) {
    keyParts.add(action.getName());
    addCall(label, action);
  }

  /**
   * A queued helper often renames what another class wrote; the creation of the file names that.
   */
  private void addCall(String label, NodeAction action) {
    NodeAction creation = history.findCreation(action);
    keyParts.add(action.formatSite());
    addCode(action);
    stacks.add(action.createStack(label, Cause.StackKind.ACTION));
    if (creation != null) {
      if (action.hasShortStack()) {
        keyParts.add(creation.formatSite());
        addCode(creation);
      }
      stacks.add(creation.createStack("its file", Cause.StackKind.ACTION));
    }
  }

  private void addCode(NodeAction action) {
    for (CodeLocation frame : action.listSite()) {
      classNames.add(frame.getTopLevelName());
      methodNames.add(frame.formatTopLevelMethod());
    }
  }

  private long hashCoveredCode(boolean hasRepair) {
    if (methodNames.isEmpty() && !hasRepair) {
      // A stall names no code, and an exception only the code that detects a wrong state.
      return code.hashLibrary();
    }
    Stream<String> callers =
        methodNames.stream().flatMap(method -> code.listCallers(method).stream());
    return LongStream.concat(
            classNames.stream().mapToLong(code::hashClass),
            Stream.concat(methodNames.stream(), callers)
                .mapToLong(method -> code.getMethod(method).hash()))
        .reduce(0, Digests::combine);
  }

  private Cause createCause(String kind, String summary, String repair) {

    if (!history.getFailureFrames().isEmpty()) {
      stacks.add(
          new Cause.Stack(
              "exception",
              repair.isEmpty() ? Cause.StackKind.ACTION : Cause.StackKind.DETECTION,
              history.getEventCount() - 1,
              history.getFailureFrames()));
    }
    return Cause.create(
        kind,
        String.join("; ", keyParts),
        hashCoveredCode(!repair.isEmpty()),
        summary,
        repair,
        List.copyOf(stacks));
  }

  private static String getRuleId(Symptom symptom) {
    return symptom.violation().rule().getId();
  }
}
