package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.Transaction;

/**
 * The life cycle of an optimistic transaction. It shares its reads and writes with the database.
 */
final class TransactionMethods {
  private TransactionMethods() {}

  static void defineMethods(MethodTable table) {
    table.defineFunction(
        "OptimisticTransactionDB",
        "beginTransaction",
        "JJJ?:J",
        call -> call.registerObject(beginTransaction(call, new Transaction(call.getDatabase()))));
    table.defineFunction(
        "OptimisticTransactionDB",
        "beginTransaction_withOld",
        "JJJJ?:J",
        call -> {
          beginTransaction(call, call.getObject(-1, Transaction.class));
          return call.getLong(-1);
        });
    table.defineProcedure(
        "Transaction", "commit", "J", call -> call.getObject(0, Transaction.class).commitWrites());
    table.defineProcedure(
        "Transaction",
        "rollback",
        "J",
        call -> call.getObject(0, Transaction.class).discardWrites());
    table.defineFunction(
        "Transaction",
        "getForUpdate",
        "JJRJ?ZZ:R",
        call -> {
          boolean shouldValidate = call.getBoolean(-1);
          if (shouldValidate) {
            call.getObject(0, Transaction.class)
                .trackKey(call.getFamily().getId(), call.getBytes(0));
          }
          return ReadMethods.readValue(call);
        });
  }

  private static Transaction beginTransaction(NativeCall call, Transaction transaction) {
    OptionValues options = call.getObject(1, OptionValues.class);
    transaction.discardWrites();
    transaction.setWriteOptions(!options.isEnabled("disablewal"), options.isEnabled("sync"));
    return transaction;
  }
}
