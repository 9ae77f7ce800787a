package io.crashpoint.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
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

  static ApiResponse createError(int status, @Nullable String message) {
    return createJson(status, createObject().put("error", message));
  }
}
