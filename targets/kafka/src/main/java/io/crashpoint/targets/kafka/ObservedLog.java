package io.crashpoint.targets.kafka;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogAppendInfo;
import org.apache.kafka.raft.LogFetchInfo;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotReader;
import org.apache.kafka.snapshot.RawSnapshotWriter;

/** Passes every call to Kafka's file log, and reports those that change it. */
final class ObservedLog implements RaftLog {
  private final RaftLog log;
  private final Consumer<Event.Claim> claims;
  private final Configuration staticVoters;
  private long commitIndex;
  private int leaderEpoch;

  /** The end of the log when the node last became the leader. */
  private OffsetAndEpoch epochStart = new OffsetAndEpoch(0, 0);

  ObservedLog(RaftLog log, Consumer<Event.Claim> claims, Configuration staticVoters) {
    this.staticVoters = staticVoters;
    this.log = log;
    this.claims = claims;
    commitIndex = log.latestSnapshotId().map(OffsetAndEpoch::offset).orElse(0L);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns every entry that a follower could fetch from the log's start on. */
  List<LogEntry> readEntries() {
    List<LogEntry> entries = new ArrayList<>();
    for (long offset = startOffset(); offset < endOffset().offset(); ) {
      int previousCount = entries.size();
      for (RecordBatch batch :
          read(offset, Isolation.UNCOMMITTED, Integer.MAX_VALUE).records.batches()) {
        entries.addAll(RecordCodec.decodeEntries(batch));
        offset = batch.nextOffset();
      }
      if (entries.size() == previousCount) {
        break;
      }
    }
    return entries;
  }

  SnapshotMetadata readSnapshotMetadata(OffsetAndEpoch id) {
    return RecordCodec.decodeSnapshotMetadata(
        id, readSnapshot(id).orElseThrow().records(), staticVoters);
  }

  @Override
  public LogAppendInfo appendAsLeader(Records records, int epoch) {
    // The log counts an epoch from its election on, before the epoch's first record.
    boolean startsEpoch = endOffset().offset() == epochStart.offset();
    reportAppends(records, epoch, startsEpoch ? epochStart.epoch() : epoch);
    return log.appendAsLeader(records, epoch);
  }

  @Override
  public LogAppendInfo appendAsFollower(Records records, int epoch) {
    // The log throws on records that are corrupt or that it already holds, and appends none of
    // them.
    Iterator<? extends RecordBatch> batches = records.batches().iterator();
    if (RecordCodec.areBatchesValid(records)
        && batches.hasNext()
        && batches.next().baseOffset() >= endOffset().offset()) {
      reportAppends(records, epoch, lastFetchedEpoch());
    }
    return log.appendAsFollower(records, epoch);
  }

  /** The log ignores everything from the first batch of a later epoch than {@code epoch}. */
  private void reportAppends(Records records, int epoch, int lastEpoch) {
    long previousTerm = lastEpoch;
    for (RecordBatch batch : records.batches()) {
      if (batch.partitionLeaderEpoch() > epoch) {
        return;
      }
      for (LogEntry entry : RecordCodec.decodeEntries(batch)) {
        claims.accept(new Event.EntryAppended(entry, previousTerm));
        previousTerm = entry.term();
      }
    }
  }

  @Override
  public void truncateTo(long offset) {
    if (offset < endOffset().offset()) {
      claims.accept(new Event.LogTruncated(offset + 1));
    }
    log.truncateTo(offset);
  }

  @Override
  public void flush(boolean forceFlushActiveSegment) {
    log.flush(forceFlushActiveSegment);
    // A leader that stops at once has no record of the epoch that the log already counts.
    boolean epochEmpty =
        lastFetchedEpoch() == leaderEpoch && endOffset().offset() == epochStart.offset();
    claims.accept(
        new Event.LogDurable(
            endOffset().offset(), epochEmpty ? epochStart.epoch() : lastFetchedEpoch()));
  }

  @Override
  public void initializeLeaderEpoch(int epoch) {
    claims.accept(new Event.BecameLeader(epoch));
    epochStart = new OffsetAndEpoch(endOffset().offset(), lastFetchedEpoch());
    leaderEpoch = epoch;
    log.initializeLeaderEpoch(epoch);
  }

  @Override
  public void updateHighWatermark(LogOffsetMetadata highWatermark) {
    if (highWatermark.offset() > commitIndex) {
      commitIndex = highWatermark.offset();
      claims.accept(new Event.Committed(commitIndex));
    }
    log.updateHighWatermark(highWatermark);
  }

  /** The client calls this only to download a leader's snapshot. */
  @Override
  public Optional<RawSnapshotWriter> createNewSnapshotUnchecked(OffsetAndEpoch id) {
    return log.createNewSnapshotUnchecked(id)
        .map(writer -> new ObservedDownload(writer, claims, staticVoters));
  }

  @Override
  public boolean truncateToLatestSnapshot() {
    boolean truncated = log.truncateToLatestSnapshot();
    if (truncated) {
      SnapshotMetadata snapshot = readSnapshotMetadata(latestSnapshotId().orElseThrow());
      claims.accept(new Event.InstallFinished(snapshot, endOffset().offset()));
    }
    return truncated;
  }

  @Override
  public LogFetchInfo read(long offset, Isolation isolation, int maxBytes) {
    return log.read(offset, isolation, maxBytes);
  }

  @Override
  public int lastFetchedEpoch() {
    return log.lastFetchedEpoch();
  }

  @Override
  public OffsetAndEpoch endOffsetForEpoch(int epoch) {
    return log.endOffsetForEpoch(epoch);
  }

  @Override
  public LogOffsetMetadata endOffset() {
    return log.endOffset();
  }

  @Override
  public LogOffsetMetadata highWatermark() {
    return log.highWatermark();
  }

  @Override
  public long startOffset() {
    return log.startOffset();
  }

  @Override
  public boolean deleteBeforeSnapshot(OffsetAndEpoch id) {
    return log.deleteBeforeSnapshot(id);
  }

  @Override
  public boolean maybeClean() {
    return log.maybeClean();
  }

  @Override
  public TopicPartition topicPartition() {
    return log.topicPartition();
  }

  @Override
  public Uuid topicId() {
    return log.topicId();
  }

  @Override
  public Optional<RawSnapshotWriter> createNewSnapshot(OffsetAndEpoch id) {
    return log.createNewSnapshot(id);
  }

  @Override
  public Optional<RawSnapshotReader> readSnapshot(OffsetAndEpoch id) {
    return log.readSnapshot(id);
  }

  @Override
  public Optional<RawSnapshotReader> latestSnapshot() {
    return log.latestSnapshot();
  }

  @Override
  public Optional<OffsetAndEpoch> latestSnapshotId() {
    return log.latestSnapshotId();
  }

  @Override
  public Optional<OffsetAndEpoch> earliestSnapshotId() {
    return log.earliestSnapshotId();
  }

  @Override
  public void onSnapshotFrozen(OffsetAndEpoch id) {
    log.onSnapshotFrozen(id);
  }

  @Override
  public void close() {
    log.close();
  }
}
