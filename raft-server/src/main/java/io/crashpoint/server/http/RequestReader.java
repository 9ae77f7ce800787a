package io.crashpoint.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and checks one request. It calls Netty's decoder directly: in a pipeline, that would
 * decode all pipelined requests at once, and keep a buffer of the longest line until the close.
 */
final class RequestReader {
  /** A write that ignored one of these would replace a value that its client meant to keep. */
  private static final List<String> UNSUPPORTED_WRITE_HEADERS =
      List.of("If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range");

  private Decoder decoder = new Decoder();
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final RequestAuthenticator authenticator;
  private @Nullable HttpRequest head;
  private @Nullable String responseProof;
  private boolean authenticated;
  private @Nullable Throwable failure;
  private boolean oversized;
  private boolean complete;
  private long byteCount;

  RequestReader(RequestAuthenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Consumes {@code input} up to the end of the request, or up to an incomplete line. */
  void readBytes(ChannelHandlerContext context, ByteBuf input) {
    while (!complete && failure == null && input.isReadable()) {
      int readerIndex = input.readerIndex();
      List<Object> parts = decoder.decodeParts(context, input);
      if (parts.isEmpty() && input.readerIndex() == readerIndex) {
        return;
      }
      byteCount += input.readerIndex() - readerIndex;
      for (Object part : parts) {
        addPart((HttpObject) part);
        ReferenceCountUtil.release(part);
      }
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the size of the complete request. Its body counts twice, as buffer and as copy. */
  long estimateMemoryBytes() {
    if (head == null) {
      return ClientLimits.MAX_REQUEST_BYTES;
    }
    long bodyBytes =
        HttpUtil.isTransferEncodingChunked(head)
            ? ClientLimits.MAX_VALUE_BYTES
            : HttpUtil.getContentLength(head, 0L);
    return Math.min(ClientLimits.MAX_REQUEST_BYTES, byteCount - body.size() + 2 * bodyBytes);
  }

  boolean isAuthenticated() {
    return authenticated;
  }

  /** Returns null unless a peer forwarded the request. */
  @Nullable String getResponseProof() {
    return responseProof;
  }

  boolean isComplete() {
    return complete;
  }

  boolean isHeadRequest() {
    return head != null && head.method().equals(HttpMethod.HEAD);
  }

  /** After an unanswered {@code Expect}, the next bytes may be either the body or a request. */
  boolean allowsNextRequest() {
    return head != null
        && failure == null
        && HttpUtil.isKeepAlive(head)
        && (complete || !head.headers().contains(HttpHeaderNames.EXPECT));
  }

  /** Returns true once if the client waits for the status 100. */
  boolean takeContinueExpectation() {
    if (head == null || !HttpUtil.is100ContinueExpected(head)) {
      return false;
    }
    HttpUtil.set100ContinueExpected(head, false);
    return true;
  }

  /** Returns the error that the bytes so far call for, if any. */
  @Nullable ApiResponse findRefusal() {
    if (failure != null) {
      return ApiResponse.createError(400, "malformed request: " + failure.getMessage());
    }
    if (head == null) {
      return null;
    }
    if (!authenticated) {
      return ApiResponse.createError(
          401, "send the header 'Authorization: Bearer TOKEN' with the cluster's token");
    }
    String expectation = head.headers().get(HttpHeaderNames.EXPECT);
    if (expectation != null && !HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(expectation)) {
      return ApiResponse.createError(417, "the header Expect must be absent or 100-continue");
    }
    return oversized
        ? ApiResponse.createError(
            413, "the body exceeds " + ClientLimits.MAX_VALUE_BYTES + " bytes")
        : findUnsupportedHeader(head);
  }

  private static @Nullable ApiResponse findUnsupportedHeader(HttpRequest request) {
    if (hasOtherValue(request, HttpHeaderNames.TRANSFER_ENCODING, "chunked")) {
      return ApiResponse.createError(400, "the header Transfer-Encoding must be absent or chunked");
    }
    if (request.method().equals(HttpMethod.GET)) {
      return null;
    }
    for (String name : UNSUPPORTED_WRITE_HEADERS) {
      if (request.headers().contains(name)) {
        return ApiResponse.createError(
            400,
            "the header "
                + name
                + " is not supported; a PUT replaces the whole value, and takes a condition as"
                + " ?expected=VALUE or ?absent=true");
      }
    }
    return hasOtherValue(request, HttpHeaderNames.CONTENT_ENCODING, "identity")
        ? ApiResponse.createError(415, "the header Content-Encoding must be absent or identity")
        : null;
  }

  private static boolean hasOtherValue(
      HttpRequest request, CharSequence name, String expectedValue) {
    return !request.headers().getAll(name).stream().allMatch(expectedValue::equalsIgnoreCase);
  }

  ApiRequest createRequest() {
    HttpRequest request = Objects.requireNonNull(head);
    return new ApiRequest(
        request.method().name(),
        request.uri(),
        body.toByteArray(),
        request.headers().contains(LeaderForwarder.FORWARDED_HEADER));
  }

  /** Frees the target and the body of a complete request. */
  void discardContent() {
    decoder = new Decoder();
    body = new ByteArrayOutputStream();
    Objects.requireNonNull(head).setUri("/");
  }

  private void addPart(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      failure = part.decoderResult().cause();
    } else if (part instanceof HttpRequest request) {
      head = request;
      responseProof = authenticator.findResponseProof(request.headers());
      authenticated = responseProof != null || authenticator.matchesToken(request.headers());
      oversized = HttpUtil.getContentLength(request, 0L) > ClientLimits.MAX_VALUE_BYTES;
    } else if (part instanceof HttpContent chunk) {
      oversized |= body.size() + chunk.content().readableBytes() > ClientLimits.MAX_VALUE_BYTES;
      if (!oversized) {
        body.writeBytes(ByteBufUtil.getBytes(chunk.content()));
      }
      complete = chunk instanceof LastHttpContent;
    }
  }

  private static final class Decoder extends HttpRequestDecoder {
    Decoder() {
      super(
          new HttpDecoderConfig()
              .setMaxInitialLineLength(ClientLimits.MAX_REQUEST_LINE_BYTES)
              .setHeadersFactory(limitHeaderCount(DefaultHttpHeadersFactory.headersFactory()))
              .setTrailersFactory(limitHeaderCount(DefaultHttpHeadersFactory.trailersFactory())));
    }

    private static DefaultHttpHeadersFactory limitHeaderCount(DefaultHttpHeadersFactory factory) {
      AtomicInteger headerCount = new AtomicInteger();
      return factory.withNameValidator(
          name -> {
            factory.getNameValidator().validateName(name);
            if (headerCount.incrementAndGet() > ClientLimits.MAX_HEADER_COUNT) {
              throw new DecoderException("more than " + ClientLimits.MAX_HEADER_COUNT + " headers");
            }
          });
    }

    List<Object> decodeParts(ChannelHandlerContext context, ByteBuf input) {
      List<Object> parts = new ArrayList<>();
      try {
        decode(context, input, parts);
      } catch (Exception exception) {
        throw new DecoderException(exception);
      }
      return parts;
    }
  }
}
