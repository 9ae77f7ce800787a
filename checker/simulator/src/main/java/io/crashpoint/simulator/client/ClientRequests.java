package io.crashpoint.simulator.client;

import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Event.OperationKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Draws the operations of client processes. A few shared keys expose stale reads and repeated
 * writes. Keys that are written once, and perhaps deleted, expose a lost write or delete that a
 * later write would hide.
 */
final class ClientRequests {
  private static final int SHARED_KEY_COUNT = 3;
  private static final int READ_PERCENT = 35;
  private static final int WRITE_ONCE_PERCENT = 30;
  private static final int COMPARE_AND_SET_PERCENT = 45;
  private static final int DELETE_PERCENT = 10;

  /** One operation. A write of null is a delete. */
  record Request(
      long callId,
      OperationKind kind,
      String key,
      @Nullable String expected,
      @Nullable String value) {
    /** Returns the value that the operation found, if it reads one. */
    @Nullable String callClient(TargetClient client) throws Exception {
      if (kind == OperationKind.READ) {
        return client.readKey(key);
      } else if (value == null) {
        client.deleteKey(key);
      } else if (kind == OperationKind.WRITE) {
        client.writeKey(key, value);
      } else {
        return client.compareAndExchange(key, expected, value);
      }
      return null;
    }
  }

  private final RandomStream random;
  private final long maxValueBytes;
  private final Set<String> writtenKeys = new LinkedHashSet<>();
  private final Set<String> acknowledgedKeys = new HashSet<>();

  /** The keys that were written once, and that no request has deleted. */
  private final List<String> deletableKeys = new ArrayList<>();

  private final Map<String, @Nullable String> lastValues = new HashMap<>();
  private final Map<Long, String> namesByHash = new HashMap<>();
  private final Set<String> unsupportedMethods = new HashSet<>();
  private long callCount;

  ClientRequests(RunContext context, RandomStream random) {
    this.random = random;
    maxValueBytes = context.getSetting(TrafficSettings.VALUE_BYTES);
  }

  Request drawRequest() {
    String key = "shared-" + random.nextInt(random.nextInt(SHARED_KEY_COUNT) + 1);
    if (random.drawPercent(READ_PERCENT)) {
      return createRead(key);
    } else if (random.drawPercent(WRITE_ONCE_PERCENT)) {
      return createWrite(random.nextLong(maxValueBytes + 1));
    }
    long callId = ++callCount;
    boolean deleteSupported = !unsupportedMethods.contains("deleteKey");
    if (random.drawPercent(DELETE_PERCENT) && deleteSupported && !deletableKeys.isEmpty()) {
      String oldKey = deletableKeys.remove(random.nextInt(deletableKeys.size()));
      return new Request(callId, OperationKind.WRITE, oldKey, null, null);
    }
    if (random.drawPercent(COMPARE_AND_SET_PERCENT)
        && !unsupportedMethods.contains("compareAndExchange")) {
      return new Request(
          callId, OperationKind.COMPARE_AND_SET, key, lastValues.get(key), createValue(callId, 0));
    }
    boolean delete = random.drawPercent(DELETE_PERCENT) && deleteSupported;
    return new Request(
        callId, OperationKind.WRITE, key, null, delete ? null : createValue(callId, 0));
  }

  Request createRead(String key) {
    return new Request(++callCount, OperationKind.READ, key, null, null);
  }

  /** Returns a write of a new key. */
  Request createWrite(long valueBytes) {
    long callId = ++callCount;
    return new Request(
        callId, OperationKind.WRITE, "once-" + callId, null, createValue(callId, valueBytes));
  }

  private String createValue(long callId, long valueBytes) {
    String name = "v" + callId;
    StringBuilder text = new StringBuilder(name);
    while (text.length() < valueBytes) {
      text.append((char) ('a' + random.nextInt(26)));
    }
    String value = text.toString();
    namesByHash.put(hashValue(value), name);
    return value;
  }

  /** Returns the short name that the trace has for {@code value}. */
  String getValueName(@Nullable String value) {
    if (value == null) {
      return "";
    }
    long hash = hashValue(value);
    return namesByHash.getOrDefault(hash, "unknown-" + Long.toHexString(hash));
  }

  private static long hashValue(String value) {
    return Digests.hashCommand(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Records that a client starts {@code request}, whose call may never return. */
  void recordStart(Request request) {
    if (request.kind() != OperationKind.READ) {
      writtenKeys.add(request.key());
    }
  }

  /** Records that {@code request} ended with {@code result}, and found {@code foundValue}. */
  void recordResult(Request request, Event.OperationResult result, @Nullable String foundValue) {
    boolean succeeded = result == Event.OperationResult.SUCCEEDED;
    boolean read = request.kind() == OperationKind.READ;
    boolean shared = !request.key().startsWith("once");
    if (succeeded && !read && !shared && acknowledgedKeys.add(request.key())) {
      deletableKeys.add(request.key());
    }
    if ((succeeded || result == Event.OperationResult.MISMATCH) && shared) {
      lastValues.put(request.key(), succeeded && !read ? request.value() : foundValue);
    }
  }

  /** Draws no further request that needs the optional method {@code name} of the client. */
  void markUnsupported(String name) {
    unsupportedMethods.add(name);
  }

  /**
   * Returns the keys of all writes. One node may hold a value that a read through another missed.
   */
  List<String> listWrittenKeys() {
    return List.copyOf(writtenKeys);
  }
}
