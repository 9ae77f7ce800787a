package io.crashpoint.raft;

import io.crashpoint.raft.internal.Encoding;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/** The versioned, checksummed wire format of a {@link Message}. Framing is the transport's job. */
public final class MessageCodec {
  /** No node produces a larger message, so a transport should refuse larger frames. */
  public static final int MAX_MESSAGE_BYTES = 17 << 20;

  private static final int MAGIC = 0x43504d53;
  private static final int VERSION = 2;
  private static final int MAX_FIXED_BYTES = 160;

  private static final byte LOST = 0;
  private static final byte UNCONFIRMED = 1;
  private static final byte CONFIRMED = 2;

  private static final byte VOTE_REQUEST = 0;
  private static final byte VOTE_RESPONSE = 1;
  private static final byte APPEND_REQUEST = 2;
  private static final byte APPEND_ACCEPTED = 3;
  private static final byte APPEND_REJECTED = 4;
  private static final byte SNAPSHOT_CHUNK = 5;
  private static final byte CHUNK_REQUEST = 6;
  private static final byte TIMEOUT_NOW = 7;
  private static final byte STAMP_NOTICE = 8;

  private MessageCodec() {}

  /** Returns a heap buffer whose remaining bytes are the encoded {@code message}. */
  public static ByteBuffer encodeMessage(Message message) {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_FIXED_BYTES + getVariableSize(message.body()));
    Encoding.putClusterId(buffer.putInt(MAGIC).putInt(VERSION), message.clusterId());
    buffer.putInt(message.senderId()).putInt(message.receiverId()).putLong(message.term());
    Encoding.putStamp(buffer, message.senderStamp());
    Encoding.putStamp(buffer, message.receiverStamp());
    buffer.put(encodeStatus(message.senderStatus()));
    putBody(buffer, message.body());
    Encoding.putChecksum(buffer);
    return buffer.flip();
  }

  /**
   * Decodes exactly one message.
   *
   * @throws IllegalArgumentException if {@code bytes} is damaged, too long or of another version
   */
  public static Message decodeMessage(byte[] bytes) {
    if (bytes.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of " + bytes.length + " bytes exceeds " + MAX_MESSAGE_BYTES);
    }
    ByteBuffer buffer = Encoding.verifyChecksum(bytes);
    try {
      Encoding.verifyFormat(buffer, MAGIC, VERSION);
      Message message = getMessage(buffer);
      if (buffer.hasRemaining()) {
        throw new IllegalArgumentException(buffer.remaining() + " bytes follow the message");
      }
      return message;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("message of " + bytes.length + " bytes is truncated", e);
    }
  }

  private static Message getMessage(ByteBuffer buffer) {
    return new Message(
        Encoding.getClusterId(buffer),
        getNodeId(buffer),
        getNodeId(buffer),
        Encoding.getCounter(buffer),
        Encoding.getStamp(buffer),
        Encoding.getStamp(buffer),
        getStatus(buffer),
        getBody(buffer));
  }

  private static byte encodeStatus(StorageStatus status) {
    if (status == StorageStatus.LOST) {
      return LOST;
    }
    return status == StorageStatus.CONFIRMED ? CONFIRMED : UNCONFIRMED;
  }

  private static StorageStatus getStatus(ByteBuffer buffer) {
    byte status = buffer.get();
    return switch (status) {
      case LOST -> StorageStatus.LOST;
      case UNCONFIRMED -> StorageStatus.UNCONFIRMED;
      case CONFIRMED -> StorageStatus.CONFIRMED;
      default -> throw new IllegalArgumentException("unknown storage status " + status);
    };
  }

  private static int getNodeId(ByteBuffer buffer) {
    int nodeId = buffer.getInt();
    if (nodeId < 0) {
      throw new IllegalArgumentException("node id " + nodeId + " is negative");
    }
    return nodeId;
  }

  private static int getVariableSize(Message.Body body) {
    int size = 0;
    if (body instanceof Message.AppendRequest request) {
      size = Encoding.getSize(request.initialVoters());
      for (LogEntry entry : request.entries()) {
        size += Encoding.getSize(entry);
      }
    } else if (body instanceof Message.SnapshotChunk chunk) {
      size = Encoding.getSize(chunk.metadata()) + chunk.data().length;
    }
    return size;
  }

  private static void putBody(ByteBuffer buffer, Message.Body body) {
    if (body instanceof Message.AppendRequest request) {
      buffer.put(APPEND_REQUEST).putLong(request.previousIndex()).putLong(request.previousTerm());
      buffer.putInt(request.entries().size());
      for (LogEntry entry : request.entries()) {
        Encoding.putEntry(buffer, entry);
      }
      buffer.putLong(request.commitIndex()).putLong(request.matchIndex());
      Encoding.putBoolean(buffer.putLong(request.readRound()), request.caughtUp());
      Encoding.putNodeSet(buffer, request.initialVoters());
    } else if (body instanceof Message.AppendAccepted accepted) {
      buffer.put(APPEND_ACCEPTED).putLong(accepted.matchIndex()).putLong(accepted.readRound());
    } else if (body instanceof Message.AppendRejected rejected) {
      buffer.put(APPEND_REJECTED).putLong(rejected.previousIndex());
      buffer.putLong(rejected.hintIndex()).putLong(rejected.readRound());
    } else if (body instanceof Message.VoteRequest request) {
      Encoding.putBoolean(buffer.put(VOTE_REQUEST), request.preVote());
      Encoding.putBoolean(buffer, request.leadershipTransfer());
      buffer.putLong(request.lastIndex()).putLong(request.lastTerm());
    } else if (body instanceof Message.VoteResponse response) {
      Encoding.putBoolean(buffer.put(VOTE_RESPONSE), response.preVote());
      Encoding.putBoolean(buffer, response.granted());
    } else if (body instanceof Message.SnapshotChunk chunk) {
      Encoding.putMetadata(buffer.put(SNAPSHOT_CHUNK), chunk.metadata());
      Encoding.putBytes(buffer.putLong(chunk.offset()), chunk.data());
      Encoding.putBoolean(buffer.putInt(chunk.checksum()), chunk.last());
    } else if (body instanceof Message.ChunkRequest request) {
      buffer.put(CHUNK_REQUEST).putLong(request.snapshotIndex()).putLong(request.nextOffset());
    } else {
      buffer.put(body instanceof Message.TimeoutNow ? TIMEOUT_NOW : STAMP_NOTICE);
    }
  }

  private static Message.Body getBody(ByteBuffer buffer) {
    byte type = buffer.get();
    return switch (type) {
      case VOTE_REQUEST ->
          new Message.VoteRequest(
              Encoding.getBoolean(buffer),
              Encoding.getBoolean(buffer),
              Encoding.getCounter(buffer),
              Encoding.getCounter(buffer));
      case VOTE_RESPONSE ->
          new Message.VoteResponse(Encoding.getBoolean(buffer), Encoding.getBoolean(buffer));
      case APPEND_REQUEST -> getAppendRequest(buffer);
      case APPEND_ACCEPTED ->
          new Message.AppendAccepted(Encoding.getCounter(buffer), Encoding.getCounter(buffer));
      case APPEND_REJECTED ->
          new Message.AppendRejected(
              Encoding.getCounter(buffer),
              Encoding.getCounter(buffer),
              Encoding.getCounter(buffer));
      case SNAPSHOT_CHUNK ->
          new Message.SnapshotChunk(
              Encoding.getMetadata(buffer),
              Encoding.getCounter(buffer),
              Encoding.getBytes(buffer),
              buffer.getInt(),
              Encoding.getBoolean(buffer));
      case CHUNK_REQUEST ->
          new Message.ChunkRequest(Encoding.getCounter(buffer), Encoding.getCounter(buffer));
      case TIMEOUT_NOW -> new Message.TimeoutNow();
      case STAMP_NOTICE -> new Message.StampNotice();
      default -> throw new IllegalArgumentException("unknown message type " + type);
    };
  }

  private static Message.AppendRequest getAppendRequest(ByteBuffer buffer) {
    long previousIndex = Encoding.getCounter(buffer);
    long previousTerm = Encoding.getCounter(buffer);
    LogEntry[] entries = new LogEntry[Encoding.getLength(buffer, 2 * Long.BYTES)];
    for (int position = 0; position < entries.length; position++) {
      entries[position] = Encoding.getEntry(buffer);
      long expectedIndex = previousIndex + 1 + position;
      if (entries[position].index() != expectedIndex) {
        throw new IllegalArgumentException(
            "entry index is " + entries[position].index() + ", expected " + expectedIndex);
      }
    }
    return new Message.AppendRequest(
        previousIndex,
        previousTerm,
        List.of(entries),
        Encoding.getCounter(buffer),
        Encoding.getCounter(buffer),
        Encoding.getCounter(buffer),
        Encoding.getBoolean(buffer),
        Encoding.getNodeSet(buffer));
  }
}
