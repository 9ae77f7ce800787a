package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Knows the calls that made the unsynced effects on one node's disk. */
final class FileOrigins {
  /** No relative path starts with this. */
  private static final String REPLACED_PREFIX = "/";

  /** Marks the write that a file's last sync covers, since a crash can interrupt a slow sync. */
  private static final String SYNCED_PREFIX = "//";

  /** Each checkpoint retains a copy of {@code firstWrites}, so it must not grow with the run. */
  static final int MAX_SETTLED_KEY_COUNT = 128;

  /** A livelock makes millions of calls, so each other map keeps only its newest entries. */
  private static final int MAX_ENTRY_COUNT = 20_000;

  /**
   * The keys of {@code firstWrites} whose file has been synced, deleted or replaced, oldest first.
   */
  private final ArrayDeque<String> settledKeys = new ArrayDeque<>();

  private final ArrayDeque<StorageCall> operationOrder = new ArrayDeque<>();
  private final Map<String, NodeAction> creations = new LinkedHashMap<>();
  private final IdentityHashMap<StorageCall, NodeAction> creationsByRename =
      new IdentityHashMap<>();
  private final IdentityHashMap<StorageCall, NodeAction> operations = new IdentityHashMap<>();
  private Map<String, NodeAction> firstWrites = Map.of();

  /** The last value that {@code firstWrites} had for each path. */
  private final Map<String, NodeAction> earlierWrites = new LinkedHashMap<>();

  /** {@code earlierWrites} at a rollback, whose disk copy may hold them unsynced. */
  private Map<String, NodeAction> restoredWrites = Map.of();

  /** Follows each file's creation and oldest unsynced write through renames. */
  void addCall(NodeAction action, StorageCall call, boolean failed) {
    if (call.kind() == CallKind.WRITE) {
      if (!firstWrites.containsKey(call.path())) {
        setFirstWrite(call.path(), action);
      }
    } else if (!failed) {
      switch (call.kind()) {
        case SYNC, DATA_SYNC -> trackSync(call.path());
        case SYNC_DIRECTORY -> {}
        case RENAME -> trackRename(action, call);
        case CREATE, CREATE_DIRECTORY -> {
          setFirstWrite(call.path(), null);
          putBounded(creations, call.path(), action);
          addOperation(call, action);
        }
        case DELETE -> {
          addOperation(call, action);
          settleKey(call.path());
        }
        default -> addOperation(call, action);
      }
    }
  }

  private void trackSync(String path) {
    setFirstWrite(SYNCED_PREFIX + path, firstWrites.get(path));
    setFirstWrite(path, null);
    settleKey(SYNCED_PREFIX + path);
  }

  private void settleKey(String key) {
    if (firstWrites.containsKey(key)) {
      settledKeys.add(key);
    }
    if (settledKeys.size() > MAX_SETTLED_KEY_COUNT) {
      setFirstWrite(settledKeys.element(), null);
    }
  }

  private void addOperation(StorageCall call, NodeAction action) {
    operations.put(call, action);
    operationOrder.add(call);
    if (operationOrder.size() > MAX_ENTRY_COUNT) {
      StorageCall oldest = operationOrder.remove();
      operations.remove(oldest);
      creationsByRename.remove(oldest);
    }
  }

  private static void putBounded(
      Map<String, NodeAction> actionsByPath, String path, NodeAction action) {
    actionsByPath.remove(path);
    actionsByPath.put(path, action);
    if (actionsByPath.size() > MAX_ENTRY_COUNT) {
      actionsByPath.remove(actionsByPath.keySet().iterator().next());
    }
  }

  private void trackRename(NodeAction action, StorageCall call) {
    String targetPath = Objects.requireNonNull(call.targetPath());
    addOperation(call, action);
    // The replaced file returns if the rename is lost.
    setFirstWrite(REPLACED_PREFIX + targetPath, firstWrites.get(targetPath));
    settleKey(REPLACED_PREFIX + targetPath);
    setFirstWrite(targetPath, firstWrites.get(call.path()));
    setFirstWrite(call.path(), null);
    // A renamed directory takes its files along.
    for (Map.Entry<String, NodeAction> write : firstWrites.entrySet()) {
      if (write.getKey().startsWith(call.path() + "/")) {
        setFirstWrite(write.getKey(), null);
        setFirstWrite(
            targetPath + write.getKey().substring(call.path().length()), write.getValue());
      }
    }
    NodeAction creation = creations.remove(call.path());
    if (creation != null) {
      putBounded(creations, targetPath, creation);
      creationsByRename.put(call, creation);
    }
  }

  /** Checkpoints share the map, so it is copied on write. */
  private void setFirstWrite(String path, @Nullable NodeAction write) {
    settledKeys.remove(path);
    firstWrites = new HashMap<>(firstWrites);
    firstWrites.compute(path, (unused, previous) -> write);
    if (write != null) {
      putBounded(earlierWrites, path, write);
    }
  }

  /** Returns the call that made {@code effect}; null if formatting or a mapped store did. */
  @Nullable NodeAction findOrigin(Checkpoint checkpoint, LostEffect effect) {
    if (effect.operation() != null) {
      return operations.get(effect.operation());
    }
    Map<String, NodeAction> writes = checkpoint.firstWrites();
    NodeAction write =
        writes.getOrDefault(effect.path(), writes.get(REPLACED_PREFIX + effect.path()));
    return write != null
        ? write
        : restoredWrites.getOrDefault(effect.path(), writes.get(SYNCED_PREFIX + effect.path()));
  }

  /** Returns the call that created the file that {@code action} renames, or null. */
  @Nullable NodeAction findCreation(NodeAction action) {
    return creationsByRename.get(action.getCall());
  }

  Map<String, NodeAction> getFirstWrites() {
    return firstWrites;
  }

  void recordPowerLoss() {
    firstWrites = Map.of();
  }

  void recordDiskReplacement() {
    restoredWrites = Map.copyOf(earlierWrites);
  }
}
