package io.crashpoint.server.http;

import io.crashpoint.server.node.KeyResult;
import io.crashpoint.server.node.KeyValueNode;
import io.crashpoint.target.Command;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code /v1/keys/KEY}: get, put, delete and compare-and-set. */
final class KeyEndpoints {
  private static final int MAX_KEY_BYTES = 1024;

  private final KeyValueNode node;

  KeyEndpoints(KeyValueNode node) {
    this.node = node;
  }

  CompletableFuture<ApiResponse> handleRequest(
      ApiRequest request, String key, Map<String, List<String>> parameters) {
    if (key.isEmpty() || key.length() > MAX_KEY_BYTES) {
      throw new ApiException(
          400, "the key has " + key.length() + " bytes, expected 1 to " + MAX_KEY_BYTES);
    }
    switch (request.method()) {
      case "GET" -> {
        HttpApi.rejectParameters(parameters);
        return node.readKey(key).thenApply(result -> describeValue(200, result));
      }
      case "DELETE" -> {
        HttpApi.rejectParameters(parameters);
        return writeKey(Command.Operation.DELETE, key, null, null);
      }
      case "PUT" -> {
        return putKey(key, parameters, request.body());
      }
      default -> throw new ApiException(405, "the method must be GET, PUT or DELETE");
    }
  }

  private CompletableFuture<ApiResponse> putKey(
      String key, Map<String, List<String>> parameters, byte[] value) {
    if (!node.isStoreFull()) {
      return writeValue(key, parameters, value);
    }
    // This node may lag behind a delete. A read fails on a follower, which then forwards the put.
    return node.readKey(key)
        .thenCompose(
            result -> {
              if (node.isStoreFull()) {
                throw new ApiException(
                    507,
                    "the store exceeds "
                        + node.getLimits().getStoreBytes()
                        + " bytes or "
                        + node.getLimits().getKeyCount()
                        + " keys; delete keys, or raise -Xmx on every node");
              }
              return writeValue(key, parameters, value);
            });
  }

  private CompletableFuture<ApiResponse> writeValue(
      String key, Map<String, List<String>> parameters, byte[] value) {
    if (parameters.isEmpty()) {
      return writeKey(Command.Operation.PUT, key, null, value);
    }
    if (parameters.equals(Map.of("absent", List.of("true")))) {
      return writeKey(Command.Operation.COMPARE_AND_SET, key, null, value);
    }
    List<String> expectedValues = parameters.getOrDefault("expected", List.of());
    if (parameters.size() != 1 || expectedValues.size() != 1) {
      throw new ApiException(400, "the query must be either expected=VALUE or absent=true");
    }
    byte[] expectedValue = expectedValues.get(0).getBytes(StandardCharsets.ISO_8859_1);
    if (expectedValue.length > ClientLimits.MAX_VALUE_BYTES) {
      throw new ApiException(
          413, "the expected value exceeds " + ClientLimits.MAX_VALUE_BYTES + " bytes");
    }
    return writeKey(Command.Operation.COMPARE_AND_SET, key, expectedValue, value);
  }

  private CompletableFuture<ApiResponse> writeKey(
      Command.Operation operation,
      String key,
      byte @Nullable [] expectedValue,
      byte @Nullable [] value) {
    return node.writeKey(operation, key, expectedValue, value)
        .thenApply(
            result ->
                result.successful()
                    ? ApiResponse.createJson(
                        200, ApiResponse.createObject().put("index", result.index()))
                    : describeValue(412, result));
  }

  private static ApiResponse describeValue(int status, KeyResult result) {
    byte[] value = result.value();
    return value == null
        ? ApiResponse.createError(404, "the key does not exist")
        : ApiResponse.createValue(status, value);
  }
}
