package io.crashpoint.model.rules;

import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a recovered state in terms relative to the obligation, so that equivalent crashes collide.
 */
final class RecoveryShape {
  private long hash;

  private RecoveryShape() {}

  static long computeShape(
      RecoveryObligation obligation, RecoveredState state, RecoveredHistory recovered) {
    RecoveryShape shape = new RecoveryShape();
    Entry tip = recovered.tip();
    shape.addFlag(obligation.diskReplaced);
    shape.addRelation(tip, obligation.requiredDurable);
    shape.addRelation(tip, obligation.acknowledged);
    shape.addRelation(tip, obligation.durable);
    shape.addRelation(tip, obligation.tip);
    shape.addRelation(tip, obligation.saved);
    shape.addSnapshot(obligation, state, recovered);
    shape.addConfiguration(obligation, state, recovered);
    shape.addOrder(state.term(), obligation.vote.term());
    shape.addOrder(state.term(), state.lastTerm());
    shape.addFlag(state.votedFor() == NodeSet.NO_NODE);
    shape.addFlag(state.votedFor() == obligation.node);
    shape.addFlag(state.votedFor() == obligation.vote.candidate());
    return shape.hash;
  }

  private void addSnapshot(
      RecoveryObligation obligation, RecoveredState state, RecoveredHistory recovered) {
    long snapshotIndex = state.snapshot() == null ? 0 : state.snapshot().index();
    addFlag(snapshotIndex == 0);
    addOrder(snapshotIndex, obligation.snapshot.index);
    Entry install = obligation.lastInstall;
    boolean installing = install != null && install.index > obligation.snapshot.index;
    addRelation(recovered.tip(), installing ? install : null);
    addFlag(install != null && install == recovered.snapshot());
    addFlag(state.entries().isEmpty());
    addOrder(state.logStartIndex(), snapshotIndex + 1);
    addOrder(state.lastIndex(), snapshotIndex);
    addFlag(state.commitIndex() > snapshotIndex);
    addFlag(state.state().lastCommandIndex() > snapshotIndex);
  }

  private void addConfiguration(
      RecoveryObligation obligation, RecoveredState state, RecoveredHistory recovered) {
    Configuration configuration = state.configuration();
    addFlag(configuration.outgoingVoters() != 0);
    addFlag(NodeSet.contains(configuration.voters(), obligation.node));
    addFlag(NodeSet.contains(configuration.outgoingVoters(), obligation.node));
    addFlag(NodeSet.contains(configuration.learners(), obligation.node));
    addFlag(state.snapshot() != null && state.snapshot().configuration().outgoingVoters() != 0);
    Entry source = findConfigurationEntry(recovered.tip());
    if (source != null) {
      addFlag(
          state.snapshot() == null ? source.index > 0 : source.index > state.snapshot().index());
      addRelation(source, findConfigurationEntry(obligation.saved));
      addRelation(source, findConfigurationEntry(obligation.tip));
    }
  }

  private static @Nullable Entry findConfigurationEntry(@Nullable Entry last) {
    return last == null || last.membership == null ? null : last.membership.entry();
  }

  /**
   * Adds whether {@code entry} is before, at, after or on another branch than {@code reference}.
   */
  private void addRelation(Entry entry, @Nullable Entry reference) {
    if (reference == null) {
      addValue(2);
    } else if (entry.conflictsWith(reference)) {
      addValue(3);
    } else {
      addOrder(entry.index, reference.index);
    }
  }

  private void addOrder(long value, long reference) {
    addValue(Long.signum(value - reference));
  }

  private void addFlag(boolean flag) {
    addValue(flag ? 1 : 0);
  }

  private void addValue(int value) {
    hash = Digests.combine(hash, value);
  }
}
