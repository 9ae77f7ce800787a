package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Database;
import io.crashpoint.rocksdb.engine.Transaction;
import io.crashpoint.rocksdb.engine.Treap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Point reads and snapshots of a database, and point reads of a transaction. */
final class ReadMethods {
  private static final int PERSISTED_TIER = 2;

  /** The results of {@code keyMayExist} with a value. */
  private static final byte NOT_EXISTING = 0;

  private static final byte POSSIBLY_EXISTING = 1;
  private static final byte FOUND = 2;

  /** One key in this many lies in a block that the cache lacks. */
  private static final int UNCACHED_KEY_INTERVAL = 2;

  private ReadMethods() {}

  static void defineMethods(MethodTable table) {
    table.defineFunction("RocksDB|Transaction", "get", "JJ?RJ?:R", ReadMethods::readValue);
    table.defineFunction(
        "RocksDB|Transaction",
        "get(Direct)?",
        "JJ?RRJ?:I",
        call -> call.putBytes(1, readValue(call)));
    table.defineFunction("RocksDB", "multiGet", "JJ?MIsIs(Js)?:M", ReadMethods::readValues);
    table.defineFunction(
        "RocksDB", "keyExists(Direct)?", "JJJR:Z", call -> readValue(call) != null);
    table.defineFunction(
        "RocksDB",
        "keyMayExist(Direct)?",
        "JJJR:Z",
        call -> isUncached(call) || readValue(call) != null);
    table.defineFunction(
        "RocksDB",
        "keyMayExistFoundValue",
        "JJJR:M",
        call -> {
          if (isUncached(call)) {
            return new byte[][] {{POSSIBLY_EXISTING}, {}};
          }
          byte[] value = readValue(call);
          return value == null ? new byte[][] {{NOT_EXISTING}, {}} : new byte[][] {{FOUND}, value};
        });
    table.defineFunction(
        "RocksDB",
        "keyMayExistDirectFoundValue",
        "JJJRR:Is",
        call -> {
          if (isUncached(call)) {
            return new int[] {POSSIBLY_EXISTING, 0};
          }
          int length = call.putBytes(1, readValue(call));
          return length < 0 ? new int[] {NOT_EXISTING, 0} : new int[] {FOUND, length};
        });
    table.defineFunction(
        "RocksDB", "getLatestSequenceNumber", "J:J", call -> call.getDatabase().getLastSequence());
    table.defineFunction(
        "RocksDB",
        "getSnapshot",
        "J:J",
        call -> call.registerObject(call.getDatabase().createSnapshot()));
    table.defineProcedure(
        "RocksDB",
        "releaseSnapshot",
        "JJ",
        call -> {
          if (call.handles().removeObject(call.getLong(1)) != null) {
            call.getDatabase().releaseSnapshot();
          }
        });
    table.defineFunction(
        "Snapshot",
        "getSequenceNumber",
        "J:J",
        call -> call.getObject(0, Database.Snapshot.class).sequence());
  }

  /** Returns the content of {@code family} that the read options of {@code call} select. */
  static @Nullable Treap selectContent(NativeCall call, ColumnFamily family) {
    Database database = call.getDatabase();
    OptionValues options = call.getOptions("ReadOptions");
    long snapshot = options.getLong("snapshot");
    return snapshot == 0
        ? database.getContent(family, isPersistedOnly(options))
        : call.resolveHandle(snapshot, Database.Snapshot.class).contentByFamily().get(family);
  }

  static boolean isPersistedOnly(OptionValues readOptions) {
    return readOptions.getLong("readtier") == PERSISTED_TIER;
  }

  /**
   * Returns whether {@code keyMayExist} answers true without a value, since it reads no file. The
   * key and the node decide that, so replicas differ.
   */
  private static boolean isUncached(NativeCall call) {
    byte[] key = call.getBytes(0);
    return call.getFamily().needsTableRead(key)
        && call.host().selectWrite(Arrays.hashCode(key), UNCACHED_KEY_INTERVAL);
  }

  static byte @Nullable [] readValue(NativeCall call) {
    return readValue(call, call.getFamily(), call.getBytes(0));
  }

  private static byte @Nullable [] readValue(NativeCall call, ColumnFamily family, byte[] key) {
    Treap content = selectContent(call, family);
    byte[] value =
        call.getObject(0, Object.class) instanceof Transaction transaction
            ? transaction.findValue(family, content, key)
            : Treap.findValue(content, key);
    return value == null ? null : value.clone();
  }

  private static byte[] @Nullable [] readValues(NativeCall call) {
    int keysIndex = call.arguments()[1] instanceof Long ? 2 : 1;
    byte[][] keys = call.getArgument(keysIndex, byte[][].class);
    int[] offsets = call.getArgument(keysIndex + 1, int[].class);
    int[] lengths = call.getArgument(keysIndex + 2, int[].class);
    byte[][] values = new byte[keys.length][];
    for (int index = 0; index < keys.length; index++) {
      ColumnFamily family =
          call.getArgument(-1, Object.class) instanceof long[] handles
              ? call.resolveHandle(handles[index], ColumnFamily.class)
              : call.getFamily();
      values[index] =
          readValue(
              call,
              family,
              Arrays.copyOfRange(keys[index], offsets[index], offsets[index] + lengths[index]));
    }
    return values;
  }
}
