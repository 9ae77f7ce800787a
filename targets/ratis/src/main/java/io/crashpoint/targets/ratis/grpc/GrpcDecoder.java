package io.crashpoint.targets.ratis.grpc;

import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.netty.buffer.Unpooled;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Exception;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Flags;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2FrameTypes;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2HeadersDecoder;
import org.jspecify.annotations.Nullable;

/** Decodes the calls between servers from HTTP/2. gRPC sends no padding and compresses nothing. */
public final class GrpcDecoder implements StreamDecoder {
  private static final int PREFACE_BYTES = 24;
  private static final int FRAME_HEADER_BYTES = 9;
  private static final int PRIORITY_BYTES = 5;
  private static final int MESSAGE_HEADER_BYTES = 5;

  /** One stream of HTTP/2. */
  private static final class Call {
    final MethodDescriptor<?, ?> method;
    final Queue<Object> unansweredRequests = new ArrayDeque<>();
    @Nullable Object answeredRequest;

    Call(MethodDescriptor<?, ?> method) {
      this.method = method;
    }
  }

  private final GrpcEndpoint.CallObserver observer = GrpcEndpoint.getInstance().observer;
  private final Http2HeadersDecoder headersDecoder = new DefaultHttp2HeadersDecoder(false);
  private final Map<Integer, Call> callsByStreamId = new HashMap<>();
  private final Direction output;
  private final Direction input;

  public GrpcDecoder(boolean isClient) {
    output = new Direction(/* carriesRequests= */ isClient);
    input = new Direction(/* carriesRequests= */ !isClient);
  }

  @Override
  public List<Message> decodeWrite(byte[] bytes) throws IOException {
    return output.decodeBytes(bytes);
  }

  @Override
  public void observeRead(byte[] bytes) throws IOException {
    input.decodeBytes(bytes);
  }

  private void startCall(int streamId, ByteString headerBlock) throws IOException {
    CharSequence path;
    try {
      path =
          headersDecoder
              .decodeHeaders(streamId, Unpooled.wrappedBuffer(headerBlock.toByteArray()))
              .path();
    } catch (Http2Exception exception) {
      throw new IOException("invalid headers in stream " + streamId, exception);
    }
    RaftServerProtocolServiceGrpc.getServiceDescriptor().getMethods().stream()
        .filter(method -> ("/" + method.getFullMethodName()).contentEquals(path))
        .forEach(method -> callsByStreamId.put(streamId, new Call(method)));
  }

  private static int readInteger(ByteString bytes, int offset) {
    return bytes.substring(offset, offset + Integer.BYTES).asReadOnlyByteBuffer().getInt();
  }

  /** The bytes of one direction that complete no frame or message yet. */
  private final class Direction {
    private final boolean carriesRequests;
    private final Map<Integer, ByteString> dataByStreamId = new HashMap<>();
    private ByteString pending = ByteString.EMPTY;
    private ByteString headerBlock = ByteString.EMPTY;
    private int prefaceBytes;

    Direction(boolean carriesRequests) {
      this.carriesRequests = carriesRequests;
      prefaceBytes = carriesRequests ? PREFACE_BYTES : 0;
    }

    List<Message> decodeBytes(byte[] bytes) throws IOException {
      int skippedCount = Math.min(prefaceBytes, bytes.length);
      prefaceBytes -= skippedCount;
      pending =
          pending.concat(ByteString.copyFrom(bytes, skippedCount, bytes.length - skippedCount));
      List<Message> messages = new ArrayList<>();
      while (pending.size() >= FRAME_HEADER_BYTES) {
        int end = FRAME_HEADER_BYTES + (readInteger(pending, 0) >>> Byte.SIZE);
        if (pending.size() < end) {
          break;
        }
        decodeFrame(pending.substring(0, end), messages);
        pending = pending.substring(end);
      }
      return messages;
    }

    private void decodeFrame(ByteString frame, List<Message> messages) throws IOException {
      byte type = frame.byteAt(3);
      Http2Flags flags = new Http2Flags(frame.byteAt(4));
      int streamId = readInteger(frame, 5);
      ByteString payload = frame.substring(FRAME_HEADER_BYTES);
      Call call = callsByStreamId.get(streamId);
      if (type == Http2FrameTypes.DATA && call != null) {
        ByteString data = dataByStreamId.getOrDefault(streamId, ByteString.EMPTY).concat(payload);
        while (data.size() >= MESSAGE_HEADER_BYTES
            && data.size() - MESSAGE_HEADER_BYTES >= readInteger(data, 1)) {
          int end = MESSAGE_HEADER_BYTES + readInteger(data, 1);
          messages.add(decodeMessage(call, data.substring(MESSAGE_HEADER_BYTES, end)));
          data = data.substring(end);
        }
        dataByStreamId.put(streamId, data);
      } else if (carriesRequests
          && (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION)) {
        headerBlock =
            headerBlock.concat(payload.substring(flags.priorityPresent() ? PRIORITY_BYTES : 0));
        if (flags.endOfHeaders()) {
          startCall(streamId, headerBlock);
          headerBlock = ByteString.EMPTY;
        }
      }
    }

    /** A service answers the requests of a call in their order, where their order matters. */
    private Message decodeMessage(Call call, ByteString bytes) {
      if (carriesRequests) {
        Object request = call.method.parseRequest(bytes.newInput());
        call.unansweredRequests.add(request);
        return observer.decodeRequest(request);
      }
      Object reply = call.method.parseResponse(bytes.newInput());
      if (!call.unansweredRequests.isEmpty()) {
        call.answeredRequest = call.unansweredRequests.remove();
      }
      if (this == input) {
        observer.observeReply(reply);
      }
      return observer.decodeReply(Objects.requireNonNull(call.answeredRequest), reply);
    }
  }
}
