package io.crashpoint.report.explain;

import io.crashpoint.model.NodeView;
import io.crashpoint.report.evidence.SourceLine;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One thing that happened in a run.
 *
 * @param eventNumber counts the run's events from 1, through this entry
 * @param durationMicros how long a preempted thread stopped; otherwise 0
 * @param node {@link NodeSet#NO_NODE} for a step
 * @param groupName empty unless the run has several groups, and this is an event of one
 * @param threadName empty outside the threads of a node
 * @param frames the library's, innermost first
 * @param state that of the node afterwards; null unless it is running and has recovered
 */
public record TimelineEntry(
    Kind kind,
    long eventNumber,
    long timeMicros,
    long durationMicros,
    int node,
    String groupName,
    String threadName,
    String text,
    List<SourceLine> frames,
    @Nullable Event event,
    @Nullable NodeView state) {
  /** The source of an entry. */
  public enum Kind {
    STEP,
    FAULT,
    MESSAGE,
    STORAGE,
    /** Any other event. */
    EVENT,
    PREEMPTION,
    EXCEPTION,
    LOG
  }

  /** Returns the message that this entry sends or receives, or null. */
  @Nullable Message findMessage() {
    if (event instanceof Event.MessageSent sent) {
      return sent.message();
    }
    return event instanceof Event.MessageReceived received ? received.message() : null;
  }

  /** Returns what the repetitions of one action on one node share. */
  String formatShape() {
    String action = text.replaceAll("[0-9a-f-]*[0-9][0-9a-f-]*", "");
    return groupName
        + node
        + (kind == Kind.LOG && !frames.isEmpty() ? SourceLine.formatCallers(frames, 2) : action);
  }

  public String formatState() {
    return state == null
        ? ""
        : "%sterm %s, last %s, durable %s, commit %s, snapshot %s, voters %s"
            .formatted(
                state.leader() ? "leader, " : "",
                state.term(),
                state.lastIndex(),
                state.durableIndex(),
                state.commitIndex(),
                state.snapshotIndex(),
                state.configuration());
  }

  /** Describes {@code event} without its ids and hashes. */
  public static String formatEvent(Event event) {
    if (event instanceof Event.MessageSent sent) {
      return "sends to "
          + NodeSet.formatNode(sent.receiver())
          + ": "
          + formatMessage(sent.message());
    } else if (event instanceof Event.MessageReceived received) {
      return "receives from "
          + NodeSet.formatNode(received.sender())
          + ": "
          + formatMessage(received.message());
    } else if (event instanceof Event.StorageCalled called) {
      return called.call().toLowerCase(Locale.ROOT).replace('_', '-')
          + " "
          + called.path()
          + (called.length() == 0
              ? ""
              : " (%s bytes at offset %s)".formatted(called.length(), called.offset()))
          + (called.failed() ? ", which fails" : "");
    } else if (event instanceof Event.Recovered recovered) {
      RecoveredState state = recovered.state();
      return "recovers term %s, vote %s, last index %s, voters %s"
          .formatted(
              state.term(),
              NodeSet.formatNode(state.votedFor()),
              state.lastIndex(),
              state.configuration());
    } else if (event instanceof Event.Failed failed) {
      return ValueType.formatName(failed.kind()) + ": " + failed.reason();
    }
    String name = event.getClass().getSimpleName();
    String fields =
        event
            .toString()
            .substring(name.length())
            .replaceAll(
                "\\w*(Hash|Digest|digest|hash|callId)=-?[0-9]+(, )?|\\w+=[A-Z]\\w+\\[|[\\[\\]]", "")
            .replaceAll("(, )+$", "");
    return name.replaceAll("(?<=.)[A-Z]", " $0").toLowerCase(Locale.ROOT)
        + (fields.isEmpty() ? "" : ": " + fields);
  }

  private static String formatMessage(Message message) {
    return ValueType.formatName(message.kind())
        + ", term "
        + message.term()
        + (message.index() == 0 ? "" : ", index " + message.index())
        + (message.success() ? ", accepted" : "");
  }
}
