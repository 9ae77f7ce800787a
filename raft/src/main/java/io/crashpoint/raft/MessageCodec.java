package io.crashpoint.raft;

import io.crashpoint.raft.internal.Encoding;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The versioned, checksummed wire format of a {@link Message}. Framing is the transport's job.
 *
 * <p>The minor version and the flags are in the last byte of the receiver's stamp. Minor version 0
 * is refused: its senders ignore {@link StorageStatus}, so they would count an old disk in a
 * quorum.
 */
public final class MessageCodec {
  /** No node produces a larger message, so a transport should refuse larger frames. */
  public static final int MAX_MESSAGE_BYTES = 17 << 20;

  private static final int MAGIC = 0x43504d53;
  private static final int VERSION = 1;
  private static final int MAX_FIXED_BYTES = 128;

  private static final int RECEIVER_CATCHING_UP_FLAG = 1;
  private static final int BODY_FLAG = 1 << 1;
  private static final int SENDER_LOST_FLAG = 1 << 2;
  private static final int SENDER_UNCONFIRMED_FLAG = 1 << 3;
  private static final int MINOR_VERSION_SHIFT = 4;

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
    buffer.putInt(MAGIC).putInt(VERSION);
    buffer.putInt(message.senderId()).putInt(message.receiverId()).putLong(message.term());
    Encoding.putStamp(buffer, message.senderStamp());
    Encoding.putStamp(buffer, message.receiverStamp());
    buffer.put(buffer.position() - 1, encodeFlags(message));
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

  private static byte encodeFlags(Message message) {
    boolean bodyFlag =
        message.body() instanceof Message.VoteRequest request
            ? request.voterPair()
            : message.body() instanceof Message.OnlyVoterRequest;
    return (byte)
        ((message.receiverStamp().catchingUp() ? RECEIVER_CATCHING_UP_FLAG : 0)
            | (bodyFlag ? BODY_FLAG : 0)
            | (message.senderStatus() == StorageStatus.LOST ? SENDER_LOST_FLAG : 0)
            | (message.senderStatus() == StorageStatus.UNCONFIRMED ? SENDER_UNCONFIRMED_FLAG : 0)
            | (message.minorVersion() << MINOR_VERSION_SHIFT));
  }

  private static Message getMessage(ByteBuffer buffer) {
    int senderId = getNodeId(buffer);
    int receiverId = getNodeId(buffer);
    long term = Encoding.getCounter(buffer);
    StorageStamp senderStamp = Encoding.getStamp(buffer);
    StorageStamp echo = Encoding.getStamp(buffer);
    int flags = Byte.toUnsignedInt(buffer.get(buffer.position() - 1));
    if (flags >> MINOR_VERSION_SHIFT == 0) {
      throw new IllegalArgumentException(
          "node "
              + senderId
              + " uses the protocol of release 0.1.0 (minor version 0); upgrade or stop it");
    }
    StorageStatus status = StorageStatus.CONFIRMED;
    if (senderStamp.catchingUp() || (flags & SENDER_LOST_FLAG) != 0) {
      status = StorageStatus.LOST;
    } else if ((flags & SENDER_UNCONFIRMED_FLAG) != 0) {
      status = StorageStatus.UNCONFIRMED;
    }
    return new Message(
        senderId,
        receiverId,
        term,
        senderStamp,
        new StorageStamp(
            echo.storageId(),
            echo.incarnation(),
            echo.version(),
            (flags & RECEIVER_CATCHING_UP_FLAG) != 0),
        status,
        flags >> MINOR_VERSION_SHIFT,
        getBody(buffer, (flags & BODY_FLAG) != 0));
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

  private static Message.Body getBody(ByteBuffer buffer, boolean bodyFlag) {
    byte type = buffer.get();
    return switch (type) {
      case VOTE_REQUEST ->
          new Message.VoteRequest(
              Encoding.getBoolean(buffer),
              Encoding.getBoolean(buffer),
              bodyFlag,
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
      // Release 0.2.0 ignores this flag, whereas it would close the connection on a new type.
      case STAMP_NOTICE -> bodyFlag ? new Message.OnlyVoterRequest() : new Message.StampNotice();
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
