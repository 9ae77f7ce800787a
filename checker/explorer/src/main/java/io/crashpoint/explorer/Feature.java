package io.crashpoint.explorer;

import io.crashpoint.trace.Digests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a run has shown, and that later runs of the campaign need not show again. */
public record Feature(Kind kind, long hash) {
  /** What {@code hash} describes. A key has room for 16 kinds. */
  public enum Kind {
    /** The context of a crash point that was probed. */
    CRASH_CONTEXT,
    /** A point of a probe's recovery at which the node was crashed again. */
    RECOVERY_CONTEXT,
    /** A storage call at which an I/O error was injected. */
    IO_ERROR_SITE,
    /** A storage call after whose I/O error the library continued. */
    SURVIVED_IO_ERROR,
    /** A {@link StateKey#stateHash}. */
    STATE_KEY,
    /** The id of a finding. */
    FINDING,
    /** The symptom and crash context of a probe's violation that its run did not repeat. */
    DEFERRED_VIOLATION,
    /** The same for a probe's violation that its run repeated in the whole cluster. */
    REPEATED_VIOLATION,

    /** A coverage goal, or a class of recovered state, that a run of the corpus reaches. */
    CORPUS_COVERAGE,
    /** What was done at a branch, handler or storage call of the library. */
    LIBRARY_SITE,
    /** The kinds of a few successive state changes of one node. */
    EVENT_SEQUENCE
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int KIND_SHIFT = 60;
  private static final long HASH_MASK = (1L << KIND_SHIFT) - 1;

  /** Keeps the lowest 60 bits of {@code hash}. */
  public Feature {
    hash &= HASH_MASK;
  }

  /** Returns the feature that records {@code findingId} as reported. */
  public static Feature createFinding(String findingId) {
    return new Feature(Kind.FINDING, Digests.combine(-1, findingId.hashCode()));
  }

  /** Returns the feature of {@code key}, or null if it is not of {@code kind}. */
  public static @Nullable Feature parseKey(long key, Kind kind) {
    return key >>> KIND_SHIFT == kind.ordinal() ? new Feature(kind, key) : null;
  }

  public static Kind getKind(long key) {
    return KINDS.get((int) (key >>> KIND_SHIFT));
  }

  public Feature withKind(Kind otherKind) {
    return new Feature(otherKind, hash);
  }

  /** Returns the 64-bit form in which results and {@link FeatureCounts} hold this. */
  public long toKey() {
    return (long) kind.ordinal() << KIND_SHIFT | hash;
  }
}
