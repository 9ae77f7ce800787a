package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;

/**
 * Derives the {@link Phase} of one replica in one incarnation from its events and its process's
 * storage calls.
 *
 * <p>The library's install claims delimit an install. It also covers the download before them, from
 * the first snapshot chunk, and the clean-up after them, through the first mutating call once the
 * node has appended an entry (applied one, if its log is not reported) or requested a vote. Stored
 * findings address calls by phase, so a call must keep its phase between releases.
 */
final class PhaseTracker {
  private final ClaimLevel level;
  private boolean recovered;
  private boolean installing;
  private boolean installEnding;
  private boolean installClaimOpen;

  private long leaderTerm;

  PhaseTracker(ClaimLevel level) {
    this.level = level;
  }

  void recordEvent(Event event) {
    if (level == ClaimLevel.LOG
        ? event instanceof Event.EntryAppended
        : event instanceof Event.Applied) {
      installEnding = installing;
    } else if (event instanceof Event.MessageSent sent) {
      installEnding |= installing && sent.message().kind() == Message.Kind.VOTE_REQUEST;
    } else if (event instanceof Event.MessageReceived received) {
      if (received.message().kind() == Message.Kind.SNAPSHOT_CHUNK) {
        installing = true;
        installEnding = false;
      }
    } else if (event instanceof Event.InstallStarted) {
      installing = true;
      installClaimOpen = true;
    } else if (event instanceof Event.InstallFinished) {
      installClaimOpen = false;
    } else if (event instanceof Event.BecameLeader elected && level.includes(ClaimLevel.LEADERS)) {
      leaderTerm = elected.term();
    } else if (event instanceof Event.SteppedDown) {
      leaderTerm = 0;
    } else if (event instanceof Event.Recovered) {
      recovered = true;
    }
  }

  /** Records {@code call}, which is made in the phase that precedes this method. */
  void recordCall(StorageCall call) {
    if (installEnding && !installClaimOpen && call.kind().isMutation()) {
      installing = false;
      installEnding = false;
    }
  }

  Phase getPhase() {

    if (!recovered) {
      return Phase.RECOVERY;
    }
    if (leaderTerm != 0) {
      return Phase.LEADER;
    }
    return installing ? Phase.INSTALL : Phase.FOLLOWER;
  }

  void setLeaderTerm(long term) {
    leaderTerm = term;
  }

  boolean isRecovered() {
    return recovered;
  }

  /** Returns the term in which the incarnation claims to lead, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }
}
