package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tree of every entry that any leader appended, and its saved path. It is never compacted, so
 * an old snapshot stays checkable.
 */
public final class History {
  public final NavigableMap<Long, Term> terms = new TreeMap<>();
  public final Entry root;

  /** The last saved entry. */
  public Entry saved;

  /** The last index that a first incarnation recovered. */
  private long initialLastIndex;

  /** The first index at which a leader was seen to create an entry. */
  private long firstCreatedIndex = Long.MAX_VALUE;

  /** Whether any node was seen to capture its state for a snapshot. */
  public boolean captureRecorded;

  /** The nodes whose disk may have been replaced. */
  public long replacedNodes;

  /** The nodes that some configuration, saved or not, has in a voter set of two. */
  public long pairedNodes;

  /** For some acknowledgements, the last entry of the leader when it received them. */
  public final Map<Long, Entry> leaderTipsByMessageId = new HashMap<>();

  /** A leader that the trace does not show can have affected it only in terms up to this one. */
  public long hiddenLeaderTerm = Long.MAX_VALUE;

  /** The entries that single missing events appended, by node, incarnation and sequence. */
  public final Map<List<Long>, Entry> hiddenAppendsByPosition = new HashMap<>();

  /** The positions, in that form, of the single missing events that stored a vote. */
  public final Set<List<Long>> hiddenVotePositions = new HashSet<>();

  private final NavigableMap<Long, Term> savedTermsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Term> savedTerms = new TreeMap<>();
  private final Map<Long, List<Entry>> entriesByVoters = new HashMap<>();
  private final NavigableMap<Long, Term> committingTerms = new TreeMap<>();
  private final NavigableMap<Long, Set<Configuration>> configurationsByIndex = new TreeMap<>();
  private Term recentTerm = new Term(0);

  /** The number of times that an entry became known as saved or as committed in a term. */
  public long savedUpdateCount;

  /** The number of entries whose content is known. */
  public long definedCount;

  public History(Configuration initialConfiguration) {
    terms.put(0L, recentTerm);
    root = recentTerm.getEntry(0);
    root.content = new LogEntry(0, 0, 0, null);
    root.membership = new Membership(initialConfiguration, root, null, true);
    recordConfiguration(root, initialConfiguration);
    root.state = StateDigest.EMPTY;
    saved = root;
    markSaved(root);
  }

  /** Returns an empty history with the facts by which one node's events permit those of another. */
  public History copyExemptions() {
    var copy = new History(getInitialConfiguration());
    copy.initialLastIndex = getFormattedIndex();
    copy.pairedNodes = pairedNodes;
    return copy;
  }

  /** Returns a number that rises with each fact that can change the result of a pass. */
  public long countFacts() {
    return savedUpdateCount + hiddenVotePositions.size();
  }

  private Configuration getInitialConfiguration() {
    return Objects.requireNonNull(root.membership).configuration();
  }

  /** Returns the last index that formatting may have written; no leader created these entries. */
  public long getFormattedIndex() {
    return Math.min(initialLastIndex, firstCreatedIndex - 1);
  }

  /** Records the log of a first incarnation, which comes from formatting or from a peer's data. */
  public void recordInitialLog(Entry tip) {
    initialLastIndex = Math.max(initialLastIndex, tip.index);
  }

  /** Records that the leader of its term appended {@code entry}. */
  public void recordCreation(Entry entry) {
    firstCreatedIndex = Math.min(firstCreatedIndex, entry.index);
  }

  /** Records the configuration of a snapshot. An empty one stands for the initial one. */
  public void recordSnapshot(Entry entry, Configuration claimed) {
    if (entry.snapshotMembership == null) {
      Configuration initial = getInitialConfiguration();
      Configuration configuration = claimed.equals(Configuration.EMPTY) ? initial : claimed;
      entry.snapshotMembership =
          new Membership(configuration, entry, null, configuration.equals(initial));
      if (entry.membership == null) {
        recordConfiguration(entry, configuration);
      }
    }
  }

  /**
   * Returns the index of the last saved configuration with {@code voters}, or -1 if none is known.
   */
  public long findSavedVoters(long voters, long maxIndex) {
    return entriesByVoters.getOrDefault(voters, List.of()).stream()
        .filter(entry -> entry.isSaved() && entry.index <= maxIndex)
        .mapToLong(entry -> entry.index)
        .max()
        .orElse(-1);
  }

  /** Returns whether any known configuration, saved or not, has {@code voters}. */
  public boolean hasVoterSet(long voters) {
    return entriesByVoters.containsKey(voters);
  }

  /** Returns the known configurations of all branches at the first index above {@code index}. */
  public Set<Configuration> getNextConfigurations(long index) {
    Map.Entry<Long, Set<Configuration>> next = configurationsByIndex.higherEntry(index);
    return next == null ? Set.of() : next.getValue();
  }

  public Term getTerm(long number) {
    if (recentTerm.number != number) {
      recentTerm = terms.computeIfAbsent(number, Term::new);
    }
    return recentTerm;
  }

  /**
   * Returns the entry at {@code index} in {@code term} if its content or a snapshot of it was
   * observed.
   */
  public @Nullable Entry findDefined(long index, long term) {
    if (index == 0) {
      return root;
    }
    Term owner = recentTerm.number == term ? recentTerm : terms.get(term);
    Entry entry = owner == null ? null : owner.findEntry(index);
    return entry == null || (entry.content == null && entry.snapshotMembership == null)
        ? null
        : entry;
  }

  /** Returns the entry at {@code index} in {@code term}, or null if no such entry can exist. */
  public @Nullable Entry assumeEntry(long index, long term) {
    if (index == 0) {
      return root;
    }
    Term owner = getTerm(term);
    return index < 0 || term < 0 || (owner.base != null && index <= owner.base.index)
        ? null
        : owner.getEntry(index);
  }

  /**
   * Records {@code content} after {@code parent}, if known; returns null if that contradicts the
   * tree.
   */
  public @Nullable Entry defineEntry(LogEntry content, @Nullable Entry parent) {
    Entry entry = content.index() < 1 ? null : assumeEntry(content.index(), content.term());
    if (entry == null || (parent != null && !linkParent(entry, parent))) {
      return null;
    }
    if (entry.content == null) {
      entry.content = content;
      entry.definitionOrder = ++definedCount;
      recordConfiguration(entry, content.configuration());
      entry.deriveFrom(parent);
    }
    return content.equals(entry.content) ? entry : null;
  }

  private void recordConfiguration(Entry entry, @Nullable Configuration configuration) {
    if (configuration != null) {
      entriesByVoters
          .computeIfAbsent(configuration.voters(), voters -> new ArrayList<>())
          .add(entry);
      configurationsByIndex
          .computeIfAbsent(entry.index, index -> new HashSet<>())
          .add(configuration);
      pairedNodes |= Quorums.getPairedVoters(configuration);
    }
  }

  private static boolean linkParent(Entry entry, Entry parent) {
    Term term = entry.term;
    if (parent.term == term) {
      return true;
    }
    if (term.base == null && term.firstIndex == entry.index && parent.term.number < term.number) {
      term.base = parent;
    }
    return term.base == parent;
  }

  /** Returns the saved entry at {@code index}, or null if none is known. */
  public @Nullable Entry findSaved(long index) {
    Term term = saved.term;
    if (index < term.firstIndex) {
      Map.Entry<Long, Term> floor = savedTermsByFirstIndex.floorEntry(index);
      term = floor == null ? root.term : floor.getValue();
    }
    return index >= 0 && index <= term.savedIndex ? term.getEntry(index) : null;
  }

  /** Returns a saved entry that cannot be in one history with {@code entry}, or null. */
  public @Nullable Entry findSavedConflict(Entry entry) {
    if (entry.conflictsWith(saved)) {
      return saved;
    }
    // Terms rise along a history, which decides even where gaps hide the ancestors.
    Map.Entry<Long, Term> earlier = savedTerms.lowerEntry(entry.term.number);
    if (earlier != null && earlier.getValue().savedIndex >= entry.index) {
      return earlier.getValue().getEntry(earlier.getValue().savedIndex);
    }
    Map.Entry<Long, Term> later = savedTerms.higherEntry(entry.term.number);
    return later != null && later.getValue().firstIndex <= entry.index
        ? later.getValue().getEntry(later.getValue().firstIndex)
        : null;
  }

  /** Marks {@code entry} and its known ancestors saved. */
  public void markSaved(Entry entry) {
    for (Entry current = entry;
        current != null && !current.isSaved();
        current = current.term.base) {
      if (current.term.savedIndex < 0) {
        savedTerms.put(current.term.number, current.term);
        savedTermsByFirstIndex.put(current.term.firstIndex, current.term);
      }
      current.term.savedIndex = current.index;
      savedUpdateCount++;
    }
    if (entry.index > saved.index) {
      saved = entry;
    }
  }

  /** Returns the last entry known to be committed by a leader of {@code term} or earlier. */
  public Entry getCommittedThrough(long term) {
    Map.Entry<Long, Term> earlier = committingTerms.floorEntry(term);
    return earlier == null ? root : Objects.requireNonNull(earlier.getValue().committed);
  }

  /** Records that the leader of {@code term} committed {@code entry}. */
  public void recordCommit(Term term, Entry entry) {
    if (term.committed == null) {
      committingTerms.put(term.number, term);
    }
    if (term.committed == null || entry.index > term.committed.index) {
      term.committed = entry;
      savedUpdateCount++;
    }
  }

  /** Returns the entries of every branch that continues the saved history. */
  public List<Entry> listUnsavedEntries() {
    return terms.tailMap(saved.term.number).values().stream()
        .flatMap(term -> term.entries.listEntriesFrom(saved.index + 1).stream())
        .filter(saved::isPrefixOf)
        .toList();
  }

  /** Returns every node that a configuration of the saved history names. */
  public long getMembers() {
    long members = 0;
    for (Membership current = saved.membership; current != null; current = current.previous()) {
      members |= current.configuration().voters() | current.configuration().learners();
    }
    return members;
  }

  /**
   * Returns whether the configuration at {@link #saved}, or at another saved entry above index 0,
   * is known.
   */
  public boolean hasSavedMembership() {
    return saved.membership != null
        || savedTerms.values().stream()
            .flatMap(term -> term.entries.listEntriesFrom(1).stream())
            .anyMatch(entry -> entry.isSaved() && entry.membership != null);
  }

  /** Returns whether {@code nodes} are a majority in a known configuration of the saved history. */
  public boolean hasQuorum(long nodes) {
    for (Membership current = saved.membership; current != null; current = current.previous()) {
      if (Quorums.isMajority(current.configuration(), nodes)) {
        return true;
      }
    }
    return Quorums.isMajority(getInitialConfiguration(), nodes);
  }

  /** Returns the longest prefix that the two histories are known to share. */
  public Entry getCommonPrefix(Entry first, Entry second) {
    return Objects.requireNonNullElse(first.findCommonPrefix(second), root);
  }

  /** Propagates facts that arrived before those that they depend on. */
  public void propagateFacts() {
    for (Term term : terms.values()) {
      term.entries.listEntriesFrom(1).forEach(this::propagateSnapshotToAncestors);
    }
    for (Term term : terms.values()) {
      Entry ancestor = Objects.requireNonNullElse(term.base, getCommittedThrough(term.number - 1));
      for (Entry entry : term.entries.listEntriesFrom(1)) {
        entry.deriveFrom(entry.findAncestor(entry.index - 1));
        entry.countHiddenEntries(ancestor);
        if (entry.content == null && entry.index < firstCreatedIndex) {
          // Formatting may write any voters in one entry, for which a leader needs two.
          entry.hiddenEntryCount++;
        }
        ancestor = entry;
      }
      if (term.savedIndex >= 0) {
        savedTermsByFirstIndex.put(term.firstIndex, term);
        if (term.base != null) {
          markSaved(term.base);
        }
      }
    }
  }

  /** A snapshot's configuration also holds before each known entry that does not change it. */
  private void propagateSnapshotToAncestors(Entry entry) {
    Membership claimed = entry.snapshotMembership;
    if (claimed == null) {
      return;
    }
    Entry first = entry;
    while (first.content != null && first.content.configuration() == null) {
      Entry parent = first.findAncestor(first.index - 1);
      if (parent == null) {
        break;
      } else if (parent.membership != null || parent.snapshotMembership != null) {
        return;
      }
      first = parent;
    }
    recordSnapshot(first, claimed.configuration());
  }
}
