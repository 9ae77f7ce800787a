package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.StateDigest;
import org.jspecify.annotations.Nullable;

/**
 * A node of the history tree. It stands for an entry and all entries before it, so a log, a
 * snapshot and an acknowledgement are each one reference. There is one instance for an index and a
 * term. A gap can leave the content, and what derives from it, unknown.
 */
public final class Entry {
  public final Term term;
  public final long index;

  public @Nullable LogEntry content;

  /** The newest configuration at or before this entry. */
  public @Nullable Membership membership;

  /** Without a {@link #membership}: that of the last ancestor which has one, if derived. */
  public @Nullable Membership lastKnownMembership;

  /** The number of entries of unknown content after that ancestor, through this one. */
  public long hiddenEntryCount;

  /** The state machine after every command through this entry. */
  public @Nullable StateDigest state;

  /**
   * What the first snapshot or node at this entry claims; it stands in for an unknown {@link
   * #membership}.
   */
  public @Nullable Membership snapshotMembership;

  /** What the first recovery at this entry claims; it stands in for an unknown {@link #state}. */
  public @Nullable StateDigest recoveredState;

  public long commandCount;

  /** The value of {@link History#definedCount} when {@link #content} became known. */
  public long definitionOrder;

  public Entry(Term term, long index) {
    this.term = term;
    this.index = index;
  }

  public boolean isSaved() {
    return index <= term.savedIndex;
  }

  /**
   * Returns this history's entry at {@code ancestorIndex}, or null if there is none or it is
   * unknown.
   */
  public @Nullable Entry findAncestor(long ancestorIndex) {
    if (ancestorIndex > index || ancestorIndex < 0) {
      return null;
    }
    Entry entry = this;
    while (entry != null && ancestorIndex < entry.term.firstIndex) {
      entry = entry.term.base;
    }
    if (entry == null || entry.index < ancestorIndex) {
      return null;
    }
    return entry.index == ancestorIndex ? entry : entry.term.getEntry(ancestorIndex);
  }

  /** Returns the longest prefix that this history shares with {@code other}, or null if unknown. */
  public @Nullable Entry findCommonPrefix(Entry other) {
    if (index == 0 || other.index == 0) {
      return index == 0 ? this : other;
    }
    Entry first = this;
    Entry second = other;
    while (first != null && second != null) {
      if (first.term == second.term || (first.isSaved() && second.isSaved())) {
        return first.index <= second.index ? first : second;
      } else if (first.term.number > second.term.number) {
        first = first.term.base;
      } else {
        second = second.term.base;
      }
    }
    return null;
  }

  /** Returns whether this history is known to be a prefix of {@code other}. */
  public boolean isPrefixOf(Entry other) {
    return index == 0 || (index <= other.index && findCommonPrefix(other) == this);
  }

  /** Returns whether this history is known not to be a prefix of {@code other}. */
  public boolean isMissingFrom(Entry other) {
    if (index > other.index || term.number > other.term.number) {
      return true;
    }
    Entry common = findCommonPrefix(other);
    return common == null ? index >= other.term.firstIndex : common != this;
  }

  /** Returns whether neither history can be a prefix of the other. */
  public boolean conflictsWith(Entry other) {
    return index <= other.index ? isMissingFrom(other) : other.isMissingFrom(this);
  }

  /** Computes the membership and the state from the content and {@code parent}, as far as known. */
  public void deriveFrom(@Nullable Entry parent) {
    Membership previous = parent == null || content == null ? null : parent.membership;
    Configuration introduced = content == null ? null : content.configuration();
    if (introduced != null) {
      membership = new Membership(introduced, this, previous, false);
    } else {
      membership = previous == null ? snapshotMembership : previous;
    }
    state = state == null ? recoveredState : state;
    if (content != null && parent != null && parent.state != null) {
      long commandHash = content.commandHash();
      commandCount = parent.commandCount + (commandHash == 0 ? 0 : 1);
      state =
          commandHash == 0
              ? parent.state
              : new StateDigest(
                  index, Digests.extendState(parent.state.digest(), commandHash), true);
    }
  }

  /** Derives {@link #lastKnownMembership}; no entry between {@code ancestor} and this is known. */
  void countHiddenEntries(Entry ancestor) {
    boolean known = ancestor.membership != null;
    lastKnownMembership = known ? ancestor.membership : ancestor.lastKnownMembership;
    hiddenEntryCount =
        (known ? 0 : ancestor.hiddenEntryCount)
            + index
            - ancestor.index
            - (content == null ? 0 : 1);
  }

  public static String formatPosition(long index, long term) {
    return "index " + index + " (term " + term + ")";
  }

  @Override
  public String toString() {
    return formatPosition(index, term.number);
  }
}
