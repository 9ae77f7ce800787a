package io.crashpoint.model.restore;

import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The states that a backup may hold. The model reads no file, so only a restore shows which it is.
 *
 * @param legalDigests the digests of those states
 * @param staleDigests those of the saved states that lack a write which the backup must include
 * @param requiredIndex the index of the last such write
 * @param anySuffixLegal whether further commands may follow a legal state, because the trace does
 *     not show the logs that were exported
 */
record BackupBounds(
    Set<Long> legalDigests, Set<Long> staleDigests, long requiredIndex, boolean anySuffixLegal) {
  static BackupBounds create(List<StateDigest> states, long requiredIndex, boolean anySuffixLegal) {
    Map<Boolean, Set<Long>> digestsByLegality =
        states.stream()
            .collect(
                Collectors.partitioningBy(
                    state -> state.lastCommandIndex() >= requiredIndex,
                    Collectors.mapping(StateDigest::digest, Collectors.toSet())));
    return new BackupBounds(
        Objects.requireNonNull(digestsByLegality.get(true)),
        Objects.requireNonNull(digestsByLegality.get(false)),
        requiredIndex,
        anySuffixLegal);
  }

  /** {@code digests} are those of a restored snapshot and of the state after each later command. */
  boolean permitsDigests(List<Long> digests) {
    return anySuffixLegal
        ? digests.stream().anyMatch(legalDigests::contains)
        : legalDigests.contains(digests.get(digests.size() - 1));
  }
}
