package io.crashpoint.report.html;

import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.RecoveredState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Says how an event appears in a space-time diagram. */
final class EventLabels {
  /**
   * @param style the CSS class of its marker
   * @param text drawn beside the marker; empty for a minor event
   * @param title its tooltip
   */
  record Label(String style, String text, String title) {}

  private EventLabels() {}

  /** Returns the label of {@code event}, or null if it is not drawn. */
  static @Nullable Label describeEvent(Event event) {
    if (event instanceof Event.MessageSent sent) {
      return describeMessage(sent.message());
    } else if (event instanceof Event.MessageReceived received) {
      return describeMessage(received.message());
    } else if (event instanceof Event.StorageCalled called) {
      String call = called.call().toLowerCase(Locale.ROOT).replace('_', '-') + " " + called.path();
      return called.failed()
          ? new Label("crash", "I/O error", call + " failed")
          : new Label(called.call().contains("SYNC") ? "sync" : "write", "", call);
    } else if (event instanceof Event.Crashed crashed) {
      return createMajor("crash", crashed.powerLoss() ? "power loss" : "process kill");
    } else if (event instanceof Event.Failed failed) {
      return new Label("crash", ValueType.formatName(failed.kind()), failed.reason());
    } else if (event instanceof Event.Started started) {
      return switch (started.diskOrigin()) {
        case REPLACED -> createMajor("state", "disk replaced");
        case ROLLED_BACK -> createMajor("state", "disk rolled back");
        case RESTORED -> createMajor("state", "in new cluster");
        case EARLIER_CLUSTER -> createMajor("state", "disk of earlier cluster");
        case RETAINED, UNKNOWN -> new Label("none", "", "started");
      };
    } else if (event instanceof Event.Recovered recovered) {
      RecoveredState state = recovered.state();
      return new Label(
          "state",
          state.term() == 0 && state.lastIndex() == 0 ? "" : "recovered " + state.lastIndex(),
          "recovered through index " + state.lastIndex() + " with voters " + state.configuration());
    } else if (event instanceof Event.BackupStarted started) {
      return createMajor("snapshot", started.exported() ? "export" : "backup");
    } else if (event instanceof Event.BackupSaved) {
      return createMajor("snapshot", "backup saved");
    } else if (event instanceof Event.ClusterRestored restored) {
      return createMajor("state", "restore onto " + restored.configuration());
    } else if (event instanceof Event.WriteAcknowledged acknowledged) {
      return new Label(
          "claim", "", "told a client that index " + acknowledged.index() + " is saved");
    }
    return event instanceof Event.Claim claim ? describeClaim(claim) : null;
  }

  private static @Nullable Label describeClaim(Event.Claim claim) {
    if (claim instanceof Event.BecameLeader elected) {
      return createMajor("state", "leads term " + elected.term());
    } else if (claim instanceof Event.SteppedDown) {
      return new Label("none", "", "stepped down");
    } else if (claim instanceof Event.ConfigurationChanged changed) {
      Configuration configuration = changed.configuration();
      return new Label(
          "state",
          configuration.learners() != 0
              ? ""
              : configuration.outgoingVoters() != 0 ? "joint" : configuration.toString(),
          "voters " + configuration);
    } else if (claim instanceof Event.LogTruncated truncated) {
      return createMajor("state", "truncates from " + truncated.firstRemovedIndex());
    } else if (claim instanceof Event.SnapshotSaved saved) {
      return createMajor("snapshot", "snapshot " + saved.snapshot().index());
    } else if (claim instanceof Event.InstallStarted started) {
      return createMajor("snapshot", "installs " + started.snapshot().index());
    } else if (claim instanceof Event.InstallFinished finished) {
      return createMajor("snapshot", "installed " + finished.snapshot().index());
    } else if (claim instanceof Event.LogDurable durable) {
      return new Label("claim", "", "reported the log durable through index " + durable.index());
    } else if (claim instanceof Event.VoteDurable vote) {
      return new Label("claim", "", "reported its vote in term " + vote.term() + " durable");
    }
    return null;
  }

  private static @Nullable Label describeMessage(Message message) {
    String style =
        switch (message.kind()) {
          case VOTE_REQUEST, VOTE_RESPONSE -> "vote";
          case APPEND_REQUEST, APPEND_RESPONSE, FETCH_REQUEST -> "append";
          case SNAPSHOT_CHUNK, SNAPSHOT_RESPONSE -> "chunk";
          default -> null;
        };
    return style == null
        ? null
        : new Label(
            style,
            "",
            ValueType.formatName(message.kind())
                + ", term "
                + message.term()
                + ", index "
                + message.index()
                + (message.success() ? ", accepted" : ""));
  }

  private static Label createMajor(String style, String text) {
    return new Label(style, text, text);
  }
}
