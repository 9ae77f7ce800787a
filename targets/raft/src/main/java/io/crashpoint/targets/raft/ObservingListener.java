package io.crashpoint.targets.raft;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.RaftListener;
import io.crashpoint.raft.RecoveredState;
import io.crashpoint.raft.Role;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.trace.Event;

/** Passes the library's notifications on as claims. */
public class ObservingListener implements RaftListener {
  private final NodeObserver observer;
  private final KeyValueStateMachine stateMachine;
  private boolean leading;
  private long commitIndex;

  public ObservingListener(NodeObserver observer, KeyValueStateMachine stateMachine) {
    this.observer = observer;
    this.stateMachine = stateMachine;
  }

  /**
   * Returns what reports the success of a snapshot request that is made now. That success promises
   * a durable snapshot of all that is committed now.
   */
  Runnable createSnapshotCallback() {
    Event.Claim claim = new Event.SnapshotAcknowledged(commitIndex);
    return () -> observer.reportClaim(claim);
  }

  @Override
  public void onRecoveryFinished(RecoveredState state) {

    observer.reportRecovered(TraceConversions.convertState(state, stateMachine.getDigest()));
  }

  @Override
  public void onEntryAppended(LogEntry entry, long previousTerm) {
    observer.reportClaim(
        new Event.EntryAppended(TraceConversions.convertEntry(entry), previousTerm));
  }

  @Override
  public void onSuffixTruncated(long lastIndex, long lastTerm) {
    observer.reportClaim(new Event.LogTruncated(lastIndex + 1));
  }

  @Override
  public void onLogDurable(long index, long term) {
    observer.reportClaim(new Event.LogDurable(index, term));
  }

  @Override
  public void onHardStateDurable(long term, int votedFor) {
    observer.reportClaim(new Event.VoteDurable(term, votedFor));
  }

  @Override
  public void onRoleChanged(Role role, long term, int leaderId) {
    if (role == Role.LEADER) {
      observer.reportClaim(new Event.BecameLeader(term));
    } else if (leading) {
      observer.reportClaim(new Event.SteppedDown());
    }
    leading = role == Role.LEADER;
  }

  @Override
  public void onCommitAdvanced(long index, long term) {
    commitIndex = index;

    observer.reportClaim(new Event.Committed(index));
  }

  @Override
  public void onConfigurationChanged(Configuration configuration) {
    observer.reportClaim(
        new Event.ConfigurationChanged(TraceConversions.convertConfiguration(configuration)));
  }

  @Override
  public void onSnapshotSaved(SnapshotMetadata metadata) {

    observer.reportClaim(new Event.SnapshotSaved(TraceConversions.convertMetadata(metadata)));
  }

  @Override
  public void onInstallStarted(SnapshotMetadata metadata) {
    observer.reportClaim(new Event.InstallStarted(TraceConversions.convertMetadata(metadata)));
  }

  @Override
  public void onInstallFinished(SnapshotMetadata metadata) {

    observer.reportClaim(
        new Event.InstallFinished(TraceConversions.convertMetadata(metadata), metadata.index()));
  }

  @Override
  public void onStorageConfirmed() {
    observer.reportQuorumEligibility(true);
  }

  @Override
  public void onCatchUpStarted() {
    observer.reportQuorumEligibility(false);
  }

  @Override
  public void onFailure(Exception cause) {
    observer.reportFailure(cause);
  }
}
