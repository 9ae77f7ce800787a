package io.crashpoint.simulator.network;

import io.crashpoint.sandbox.concurrent.PreemptionCalls;
import io.crashpoint.sandbox.tcp.StreamObserver;
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Turns the bytes at one end of a connection into the events of messages. A message is sent with
 * its last byte. It is received with the first byte of the write that completed it, which is never
 * late: a receipt releases a node from promises, so a late one could blame a correct node.
 */
public final class DecodedStream implements StreamObserver {
  /** The node at this end. */
  public interface Owner {
    /** Calls the adapter of the running process. */
    StreamDecoder createDecoder(int serverPort, boolean isClient);

    boolean isRecovering();

    /** Precedes the event of a snapshot chunk for {@code receiver} of at most {@code maxBytes}. */
    void measureChunk(int receiver, long maxBytes);

    void recordMessage(Event event);

    /** Ends the run with an error of the adapter. */
    void reportError(RuntimeException error);
  }

  private interface DecoderCall {
    void callDecoder(StreamDecoder decoder) throws IOException;
  }

  private record UnreadMessage(long writeOffset, long messageId, Message message) {}

  private final TcpTransport transport;
  private final Owner owner;
  private final int node;
  private final int remoteNode;
  private final int serverPort;
  private final boolean isClient;
  private final Queue<UnreadMessage> unreadMessages = new ArrayDeque<>();
  private @Nullable StreamDecoder decoder;
  private long writtenByteCount;
  private long readByteCount;

  /** The offset of the write that completed the previous snapshot chunk. */
  private long chunkWriteOffset;

  DecodedStream(
      TcpTransport transport,
      Owner owner,
      int node,
      int remoteNode,
      int serverPort,
      boolean isClient) {
    this.transport = transport;
    this.node = node;
    this.owner = owner;
    this.remoteNode = remoteNode;
    this.serverPort = serverPort;
    this.isClient = isClient;
  }

  @Override
  public void observeWrite(byte[] bytes) {
    runDecoder(
        current -> current.decodeWrite(bytes).forEach(sent -> recordSent(sent, bytes.length)));
    writtenByteCount += bytes.length;
  }

  private void recordSent(Message message, int writeByteCount) {
    if (message.kind() == Message.Kind.SNAPSHOT_CHUNK) {
      // The write that completed the previous chunk may also hold a part of this one.
      owner.measureChunk(remoteNode, writtenByteCount + writeByteCount - chunkWriteOffset);
      chunkWriteOffset = writtenByteCount;
    }
    long messageId = transport.registerMessage(node, remoteNode, message);
    unreadMessages.add(new UnreadMessage(writtenByteCount, messageId, message));
    owner.recordMessage(new Event.MessageSent(messageId, remoteNode, message));
  }

  @Override
  public void observeRead(byte[] bytes, StreamObserver writer) {
    readByteCount += bytes.length;
    Queue<UnreadMessage> arriving = ((DecodedStream) writer).unreadMessages;
    while (!arriving.isEmpty() && arriving.element().writeOffset() < readByteCount) {
      UnreadMessage next = arriving.remove();
      owner.recordMessage(new Event.MessageReceived(next.messageId(), remoteNode, next.message()));
    }
    runDecoder(current -> current.observeRead(bytes));
  }

  /** An exception must not reach the library, which would take it for one of the socket. */
  private void runDecoder(DecoderCall call) {
    PreemptionCalls.disablePreemption();
    try {
      if (decoder == null) {
        decoder = owner.createDecoder(serverPort, isClient);
      }
      call.callDecoder(decoder);
    } catch (IOException | RuntimeException exception) {
      owner.reportError(
          new IllegalStateException(
              "the StreamDecoder of a connection to port %s threw %s"
                  .formatted(serverPort, exception),
              exception));
    } finally {
      PreemptionCalls.enablePreemption();
    }
  }
}
