package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Mutation;
import io.crashpoint.rocksdb.engine.StatusException;
import io.crashpoint.rocksdb.engine.TableWriter;
import io.crashpoint.rocksdb.engine.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The writes to a database, a write batch, a transaction or a table file. */
final class WriteMethods {
  /** The content of a {@code WriteBatch}, and its size at each save point. */
  private record Batch(List<Mutation> mutations, List<Integer> savePoints) {}

  private static final Map<String, Mutation.Kind> KINDS_BY_METHOD =
      Map.of(
          "put", Mutation.Kind.PUT,
          "merge", Mutation.Kind.MERGE,
          "delete", Mutation.Kind.DELETE,
          "singleDelete", Mutation.Kind.SINGLE_DELETE,
          "deleteRange", Mutation.Kind.DELETE_RANGE);

  private WriteMethods() {}

  static void defineMethods(MethodTable table) {
    KINDS_BY_METHOD.forEach((name, kind) -> defineWrite(table, name + "(Direct)?", kind));
    table.defineProcedure(
        "RocksDB",
        "write0",
        "JJJ",
        call -> writeBatch(call, List.copyOf(call.getObject(2, Batch.class).mutations)));
    table.defineFunction(
        "WriteBatch", "newWriteBatch", "I:J", call -> createBatch(call, new ArrayList<>()));
    table.defineFunction(
        "WriteBatch",
        "newWriteBatch",
        "R:J",
        call -> createBatch(call, Mutation.decodeBatch(call.getBytes(0))));
    table.defineFunction("WriteBatch", "count0", "J:I", call -> getBatch(call).mutations.size());
    table.defineFunction("WriteBatch", "data", "J:R", WriteMethods::encodeBatch);
    table.defineFunction(
        "WriteBatch",
        "getDataSize",
        "J:J",
        call ->
            getBatch(call).mutations.stream().mapToLong(Mutation::countBytes).sum()
                + Mutation.BATCH_HEADER_BYTES);
    table.defineProcedure(
        "WriteBatch",
        "clear0",
        "J",
        call -> {
          getBatch(call).mutations.clear();
          getBatch(call).savePoints.clear();
        });
    table.defineProcedure(
        "WriteBatch",
        "setSavePoint0",
        "J",
        call -> getBatch(call).savePoints.add(getBatch(call).mutations.size()));
    table.defineProcedure("WriteBatch", "popSavePoint", "J", WriteMethods::popSavePoint);
    table.defineProcedure(
        "WriteBatch",
        "rollbackToSavePoint0",
        "J",
        call -> {
          List<Mutation> mutations = getBatch(call).mutations;
          mutations.subList(popSavePoint(call), mutations.size()).clear();
        });
  }

  private static void defineWrite(MethodTable table, String names, Mutation.Kind kind) {
    String ranges = kind.hasValue() ? "RR" : "R";
    table.defineProcedure(
        "RocksDB",
        names,
        "JJ?" + ranges + "J?",
        call -> writeBatch(call, List.of(createMutation(call, kind))));
    table.defineProcedure(
        "WriteBatch",
        names,
        "J" + ranges + "J?",
        call -> getBatch(call).mutations.add(createMutation(call, kind)));
    table.defineProcedure(
        "Transaction",
        names,
        "J" + ranges + "(JZ)?",
        call -> call.getObject(0, Transaction.class).addMutation(createMutation(call, kind)));
    table.defineProcedure(
        "SstFileWriter",
        names,
        "J" + ranges,
        call -> call.getObject(0, TableWriter.class).addMutation(createMutation(call, kind)));
  }

  private static Mutation createMutation(NativeCall call, Mutation.Kind kind) {
    ColumnFamily family = call.findObject(ColumnFamily.class);
    return new Mutation(
        kind,
        family == null ? 0 : family.getId(),
        call.getBytes(0),
        kind.hasValue() ? call.getBytes(1) : new byte[0]);
  }

  private static void writeBatch(NativeCall call, List<Mutation> mutations) throws IOException {
    if (call.getObject(0, Object.class) instanceof TransactionalDatabase
        && mutations.stream().anyMatch(mutation -> mutation.kind() == Mutation.Kind.DELETE_RANGE)) {
      throw new StatusException(
          StatusException.Code.NOT_SUPPORTED, "an OptimisticTransactionDB deletes no ranges");
    }
    OptionValues options = call.getOptions("WriteOptions");
    call.getDatabase()
        .writeBatch(mutations, !options.isEnabled("disablewal"), options.isEnabled("sync"));
  }

  private static long createBatch(NativeCall call, List<Mutation> mutations) {
    return call.registerObject(new Batch(mutations, new ArrayList<>()));
  }

  private static Batch getBatch(NativeCall call) {
    call.handles().requireOwnership(call.getLong(0));
    return call.getObject(0, Batch.class);
  }

  private static byte[] encodeBatch(NativeCall call) {
    return Mutation.encodeBatch(0, getBatch(call).mutations);
  }

  private static int popSavePoint(NativeCall call) throws StatusException {
    List<Integer> savePoints = getBatch(call).savePoints;
    if (savePoints.isEmpty()) {
      throw new StatusException(StatusException.Code.NOT_FOUND, "the batch has no save point");
    }
    return savePoints.remove(savePoints.size() - 1);
  }
}
