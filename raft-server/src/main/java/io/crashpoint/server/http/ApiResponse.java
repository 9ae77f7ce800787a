package io.crashpoint.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response.
 *
 * @param leaderUrl the node that answered a forwarded request, otherwise null
 */
record ApiResponse(int status, String contentType, byte[] body, @Nullable String leaderUrl) {
  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  static ApiResponse createJson(int status, ObjectNode json) {
    return new ApiResponse(
        status, "application/json", (json + "\n").getBytes(StandardCharsets.UTF_8), null);
  }

  static ApiResponse createValue(int status, byte[] value) {
    return new ApiResponse(status, "application/octet-stream", value, null);
  }

  /** Truncates {@code message}: it may quote the request, and no limit counts unread responses. */
  static ApiResponse createError(int status, @Nullable String message) {
    return createJson(status, createObject().put("error", String.format("%.1000s", message)));
  }

  FullHttpResponse createMessage(boolean keepAlive, boolean bodyIncluded) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            bodyIncluded ? Unpooled.wrappedBuffer(body) : Unpooled.EMPTY_BUFFER);
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    headers.set(
        HttpHeaderNames.CONNECTION,
        keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    if (leaderUrl != null) {
      headers.set(HttpConnection.LEADER_HEADER, leaderUrl);
    }
    if (status == 401) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return message;
  }
}
