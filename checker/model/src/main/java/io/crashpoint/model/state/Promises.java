package io.crashpoint.model.state;

import io.crashpoint.model.claim.Acknowledgement;
import io.crashpoint.model.claim.LogBound;
import io.crashpoint.model.claim.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The bounds on what a node's disk may return. They outlive its incarnations. */
public final class Promises {
  /** An immutable list of votes, the newest first. */
  public static final class VoteList {
    private final Vote vote;
    private final @Nullable VoteList older;

    private VoteList(Vote vote, @Nullable VoteList older) {
      this.vote = vote;
      this.older = older;
    }

    public boolean containsVote(Vote expected) {
      for (VoteList list = this; list != null; list = list.older) {
        if (list.vote.equals(expected)) {
          return true;
        }
      }
      return false;
    }
  }

  /** The lower bound: what the node acknowledged or reported durable. */
  public Entry requiredDurable;

  /** The part of {@link #requiredDurable} that a leader may have counted. */
  public Entry acknowledged;

  /** A lower bound of the node's term when {@link #acknowledged} was last raised. */
  public long acknowledgedTerm;

  public Vote vote = Vote.NONE;

  /** The highest index through which a snapshot request acknowledged a durable snapshot. */
  public long snapshotIndex;

  /** Replaces the other bounds on the history when the log is not reported. */
  public Acknowledgement acknowledgement = Acknowledgement.NONE;

  /**
   * The last entry that the node may have had to keep beyond {@link #acknowledgement}, or 0: one
   * that it applied as a leader, or that a later leader may have replaced.
   */
  public long possiblyCountedIndex;

  /** Stands for the durability notices when the log is not reported. */
  public LogBound logBound = LogBound.NONE;

  /** What has reached the node during its recoveries since the last one that finished. */
  public LogBound recoveryInput = LogBound.NONE;

  /**
   * The upper bounds beside the current log: truncated logs and peers' snapshots. Immutable; null
   * if a gap or a replaced disk leaves the disk's content unbounded.
   */
  public @Nullable List<Entry> otherHistories = List.of();

  /** The votes that peers requested; null if unknown. */
  public @Nullable VoteList requestedVotes = new VoteList(Vote.NONE, null);

  public Promises(Entry root) {
    requiredDurable = root;
    acknowledged = root;
  }

  public Promises(Promises original) {
    requiredDurable = original.requiredDurable;
    acknowledged = original.acknowledged;
    acknowledgedTerm = original.acknowledgedTerm;
    vote = original.vote;
    snapshotIndex = original.snapshotIndex;
    acknowledgement = original.acknowledgement;
    possiblyCountedIndex = original.possiblyCountedIndex;
    logBound = original.logBound;
    recoveryInput = original.recoveryInput;
    otherHistories = original.otherHistories;
    requestedVotes = original.requestedVotes;
  }

  public void raiseRequiredDurable(Entry entry) {
    if (entry.index >= requiredDurable.index) {
      requiredDurable = entry;
      // A durable entry rules out every history that lacks it.
      if (otherHistories != null && !otherHistories.isEmpty()) {
        otherHistories =
            removeElements(otherHistories, other -> other == entry || entry.isMissingFrom(other));
      }
    }
  }

  public void raiseAcknowledged(Entry entry, long term) {
    raiseRequiredDurable(entry);
    if (entry.index >= acknowledged.index) {
      acknowledged = entry;
      acknowledgedTerm = term;
    }
  }

  /**
   * Keeps the promises that hold however a gap is filled. A hidden truncation of an acknowledged
   * entry needs a leader of the acknowledgement's term or later, and each of those holds what was
   * committed through that term. No truncation reaches {@code commit}, the node's own commit point.
   */
  public void weakenForGap(History history, Entry commit) {
    Entry committed = history.getCommittedThrough(acknowledgedTerm);
    acknowledged =
        getLater(
            history.getCommonPrefix(acknowledged, committed),
            history.getCommonPrefix(acknowledged, commit));
    requiredDurable = getLater(acknowledged, history.getCommonPrefix(requiredDurable, commit));
    otherHistories = null;
  }

  private static Entry getLater(Entry first, Entry second) {
    return first.index >= second.index ? first : second;
  }

  /** Releases the node from the entries that are not in {@code kept}. */
  public void lowerRequiredDurable(History history, Entry kept) {
    requiredDurable = history.getCommonPrefix(requiredDurable, kept);
    acknowledged = history.getCommonPrefix(acknowledged, kept);
  }

  public void raiseVote(Vote promised) {
    if (!vote.coversVote(promised)) {
      vote = promised;
    }
  }

  public void addHistory(@Nullable Entry history) {
    otherHistories = history == null ? null : addElement(otherHistories, history);
  }

  public void addRequestedVote(Vote requested) {
    if (requestedVotes != null) {
      requestedVotes = new VoteList(requested, requestedVotes);
    }
  }

  private static <T> @Nullable List<T> addElement(@Nullable List<T> list, T element) {
    if (list == null || list.contains(element)) {
      return list;
    }
    List<T> copy = new ArrayList<>(list);
    copy.add(element);
    return List.copyOf(copy);
  }

  private static <T> List<T> removeElements(List<T> list, Predicate<T> isRemoved) {
    List<T> copy = new ArrayList<>(list);
    return copy.removeIf(isRemoved) ? List.copyOf(copy) : list;
  }
}
