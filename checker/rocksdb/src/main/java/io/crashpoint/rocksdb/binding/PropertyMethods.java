package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Database;
import io.crashpoint.rocksdb.engine.Mutation;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Properties and statistics. They serve metrics and logs, so those of caches and stalls are 0. */
final class PropertyMethods {
  private static final String PREFIX = "rocksdb.";
  private static final Pattern TEXT_PROPERTIES =
      Pattern.compile("rocksdb\\.(stats|dbstats|cfstats(-no-file-histogram)?|levelstats|sstables)");
  private static final Pattern ZERO_PROPERTIES =
      Pattern.compile(
          "block-cache-(capacity|usage|pinned-usage)|estimate-table-readers-mem|compaction-pending"
              + "|estimate-pending-compaction-bytes|num-running-compactions|is-write-stopped"
              + "|actual-delayed-write-rate|num-immutable-mem-table-flushed");

  private PropertyMethods() {}

  static void defineMethods(MethodTable table) {
    table.defineFunction(
        "RocksDB",
        "getProperty",
        "JJSI:S",
        call -> {
          String name = call.getArgument(2, String.class);
          return TEXT_PROPERTIES.matcher(name).matches()
              ? ""
              : Long.toString(readProperty(call, call.getFamily(), name));
        });
    table.defineFunction(
        "RocksDB",
        "getLongProperty",
        "JJSI:J",
        call -> readProperty(call, call.getFamily(), call.getArgument(2, String.class)));
    table.defineFunction(
        "RocksDB",
        "getAggregatedLongProperty",
        "JSI:J",
        call -> {
          long sum = 0;
          for (ColumnFamily family : call.getDatabase().listFamilies()) {
            sum += readProperty(call, family, call.getArgument(1, String.class));
          }
          return sum;
        });
    table.defineFunction("Statistics", "get(AndReset)?TickerCount", "JB:J", call -> 0L);
    table.defineFunction("Statistics", "toString|getHistogramString", "JB?:S", call -> "");
    table.defineFunction(
        "Statistics",
        "getHistogramData",
        "JB:L",
        call -> call.createJavaObject("HistogramData", 0.0, 0.0, 0.0, 0.0, 0.0));
    table.defineProcedure("Statistics", "reset", "J", call -> {});
    table.defineFunction("Cache", "get(Pinned)?Usage", "J:J", call -> 0L);
  }

  private static long readProperty(NativeCall call, ColumnFamily family, String property)
      throws IOException {
    Database database = call.getDatabase();
    String name = property.startsWith(PREFIX) ? property.substring(PREFIX.length()) : "";
    return switch (name) {
      case "estimate-num-keys" -> family.estimateKeyCount();
      case "num-entries-active-mem-table" -> family.listActiveEntries().size();
      case "cur-size-active-mem-table", "cur-size-all-mem-tables", "size-all-mem-tables" ->
          family.getMemtableBytes();
      case "total-sst-files-size", "live-sst-files-size", "estimate-live-data-size" -> {
        long byteCount = 0;
        for (Path table : database.listTables(family)) {
          byteCount += Files.size(table);
        }
        yield byteCount;
      }
      case "mem-table-flush-pending" ->
          database.pollFlushes(() -> database.isFlushPending(family) ? 1 : 0);
      case "num-running-flushes" -> database.pollFlushes(() -> database.isFlushRunning() ? 1 : 0);
      case "num-immutable-mem-table" ->
          database.pollFlushes(() -> family.listFrozenEntries().isEmpty() ? 0 : 1);
      case "num-entries-imm-mem-tables" ->
          database.pollFlushes(() -> family.listFrozenEntries().size());
      case "num-deletes-imm-mem-tables" ->
          database.pollFlushes(() -> Mutation.countDeletions(family.listFrozenEntries()));
      default -> {
        if (!ZERO_PROPERTIES.matcher(name).matches()) {
          throw new UnsupportedFeatureException("the property " + property);
        }
        yield 0;
      }
    };
  }
}
