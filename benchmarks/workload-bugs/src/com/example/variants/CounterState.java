package com.example.variants;

import io.crashpoint.target.workload.ServiceState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Counters in two shards. Each shard has its own sessions, and sees only its own commands. */
class CounterState extends ShardedState implements ServiceState {
  private static final long EXPIRED = -1;
  private static final long FIRST_SESSION_KEY = 1000;
  private static final int SESSION_CAPACITY = 2;

  private final Map<Long, Long> queryCache = new HashMap<>();
  private final Set<Long> keyIndex = new TreeSet<>();

  CounterState(String variant, Path directory) throws IOException {
    super(variant, directory);
    rebuildKeyIndex();
  }

  @Override
  public byte[] executeCommand(long index, byte[] command) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(command);
    long sequenceKey = FIRST_SESSION_KEY + 2 * fields.getLong();
    long replyKey = sequenceKey + 1;
    long sequence = fields.getLong();
    CounterWorkload.Operation operation = CounterWorkload.Operation.values()[fields.get()];
    long key = fields.get();
    Store store = getStore(key);
    Table table = store.getTable();
    appliedIndex = index;
    if (index <= table.index()) {
      // A replay into a shard that is ahead, whose result nobody awaits.
      return new byte[0];
    }
    Table changes = new Table(index);
    long reply = table.getValue(replyKey);
    if (sequence > table.getValue(sequenceKey)) {
      reply = executeOperation(operation, key, changes.values());
      if (!Set.of("service-at-least-once", "service-no-deduplication").contains(variant)) {
        evictSession(table, sequenceKey, changes.values());
        changes.values().putAll(Map.of(sequenceKey, sequence, replyKey, reply));
      }
    }
    store.writeChanges(changes);
    return ByteBuffer.allocate(Long.BYTES).putLong(reply).array();
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    long result =
        query[0] == CounterWorkload.COUNT_QUERY
            ? keyIndex.size()
            : queryCache.computeIfAbsent((long) query[0], this::getCounter);
    return ByteBuffer.allocate(Long.BYTES).putLong(result).array();
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    super.restoreSnapshot(index, input);
    if (variant.equals("service-expired-in-restore")) {
      streamTables()
          .map(table -> table.values().headMap(FIRST_SESSION_KEY))
          .forEach(counters -> counters.values().removeIf(value -> value == EXPIRED));
    }
    if (!variant.equals("service-cache-after-restore")) {
      queryCache.clear();
    }
    if (!variant.equals("service-index-after-restore")) {
      rebuildKeyIndex();
    }
  }

  private long executeOperation(
      CounterWorkload.Operation operation, long key, Map<Long, Long> changes) {
    long value = getCounter(key);
    switch (operation) {
      case INCREMENT -> setCounter(key, Math.max(value, 0) + 1, changes);
      case EXPIRE -> setCounter(key, EXPIRED, changes);
      case MOVE -> {
        setCounter((key + 2) % CounterWorkload.KEY_COUNT, value, changes);
        Long cachedValue = queryCache.get(key);
        setCounter(key, 0, changes);
        if (cachedValue != null && variant.equals("service-cache-after-move")) {
          queryCache.put(key, cachedValue);
        }
      }
    }
    return changes.get(key);
  }

  private void setCounter(long key, long value, Map<Long, Long> changes) {
    changes.put(key, value);
    queryCache.remove(key);
    if (value == 0) {
      keyIndex.remove(key);
    } else {
      keyIndex.add(key);
    }
  }

  private void evictSession(Table table, long sequenceKey, Map<Long, Long> changes) {
    if (variant.equals("service-evicted-session") && table.getValue(sequenceKey) == 0) {
      List<Long> sequenceKeys =
          table.values().tailMap(FIRST_SESSION_KEY).keySet().stream()
              .filter(key -> key % 2 == 0)
              .toList();
      if (sequenceKeys.size() >= SESSION_CAPACITY) {
        changes.putAll(Map.of(sequenceKeys.get(0), 0L, sequenceKeys.get(0) + 1, 0L));
      }
    }
  }

  private void rebuildKeyIndex() {
    keyIndex.clear();
    streamTables().forEach(table -> keyIndex.addAll(table.values().headMap(FIRST_SESSION_KEY).keySet()));
  }

  private long getCounter(long key) {
    return getStore(key).getTable().getValue(key);
  }

  private Store getStore(long key) {
    return stores.get((int) key % 2);
  }
}
