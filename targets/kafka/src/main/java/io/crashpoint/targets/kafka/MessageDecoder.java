package io.crashpoint.targets.kafka;

import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotRequestData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Gives Kafka's requests and responses their meaning in the protocol model. */
final class MessageDecoder {
  private static final Message OTHER = new Message(Kind.OTHER, 0, 0, 0, false);

  private MessageDecoder() {}

  static Message decodeRequest(ApiMessage request) {
    if (request instanceof FetchRequestData data) {
      FetchRequestData.FetchPartition fetch = data.topics().get(0).partitions().get(0);
      return new Message(
          Kind.FETCH_REQUEST,
          fetch.currentLeaderEpoch(),
          fetch.fetchOffset(),
          fetch.lastFetchedEpoch(),
          true);
    }
    if (request instanceof VoteRequestData data) {
      VoteRequestData.PartitionData vote = data.topics().get(0).partitions().get(0);
      Kind kind = vote.preVote() ? Kind.PRE_VOTE_REQUEST : Kind.VOTE_REQUEST;
      return new Message(
          kind, vote.replicaEpoch(), vote.lastOffset(), vote.lastOffsetEpoch(), false);
    }
    if (request instanceof BeginQuorumEpochRequestData data) {
      return new Message(
          Kind.HEARTBEAT, data.topics().get(0).partitions().get(0).leaderEpoch(), 0, 0, false);
    }
    if (request instanceof FetchSnapshotRequestData data) {
      int epoch = data.topics().get(0).partitions().get(0).currentLeaderEpoch();
      return new Message(Kind.SNAPSHOT_RESPONSE, epoch, 0, 0, false);
    }
    return OTHER;
  }

  static Message decodeResponse(ApiMessage request, ApiMessage response) {
    if (response instanceof FetchResponseData data) {
      FetchResponseData.PartitionData fetch = data.responses().get(0).partitions().get(0);
      int epoch = fetch.currentLeader().leaderEpoch();
      Message message =
          fetch.errorCode() == 0 ? new Message(Kind.HEARTBEAT, epoch, 0, 0, false) : OTHER;
      if (!RecordCodec.areBatchesValid((Records) fetch.records())) {
        return OTHER;
      }
      for (RecordBatch batch : ((Records) fetch.records()).batches()) {
        message =
            new Message(
                Kind.APPEND_REQUEST,
                epoch,
                batch.nextOffset(),
                batch.partitionLeaderEpoch(),
                false);
      }
      return message;
    }
    if (response instanceof VoteResponseData data) {
      VoteResponseData.PartitionData vote = data.topics().get(0).partitions().get(0);
      Kind kind =
          decodeRequest(request).kind() == Kind.PRE_VOTE_REQUEST
              ? Kind.PRE_VOTE_RESPONSE
              : Kind.VOTE_RESPONSE;
      return new Message(kind, vote.leaderEpoch(), 0, 0, vote.voteGranted());
    }
    if (response instanceof FetchSnapshotResponseData data) {
      FetchSnapshotResponseData.PartitionSnapshot chunk = data.topics().get(0).partitions().get(0);
      return chunk.errorCode() != 0
          ? OTHER
          : new Message(
              Kind.SNAPSHOT_CHUNK,
              chunk.currentLeader().leaderEpoch(),
              chunk.snapshotId().endOffset(),
              chunk.snapshotId().epoch(),
              false);
    }
    return OTHER;
  }
}
