package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Database;
import io.crashpoint.rocksdb.engine.DatabaseDirectory;
import io.crashpoint.rocksdb.engine.DatabaseOptions;
import io.crashpoint.rocksdb.engine.FamilyDescriptor;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The methods that open, flush, close and destroy a database. */
final class DatabaseMethods {
  private static final String DATABASES = "RocksDB|OptimisticTransactionDB";

  private DatabaseMethods() {}

  static void defineMethods(MethodTable table) {
    defineOpen(table, "RocksDB", "open", DatabaseOptions.Access.READ_WRITE);
    defineOpen(table, "RocksDB", "openROnly", DatabaseOptions.Access.READ_ONLY);
    defineOpen(table, "OptimisticTransactionDB", "open", DatabaseOptions.Access.READ_WRITE);
    table.defineFunction(
        "OptimisticTransactionDB",
        "getBaseDB",
        "J:J",
        call -> call.getObject(0, TransactionalDatabase.class).baseHandle());
    table.defineProcedure(
        DATABASES, "closeDatabase", "J", call -> call.getDatabase().closeDatabase());
    table.defineProcedure(
        "RocksDB", "destroyDB", "SJ", call -> DatabaseDirectory.destroyDatabase(call.getPath(0)));
    table.defineFunction(
        "RocksDB", "getName", "J:S", call -> call.getDatabase().getDirectory().toString());
    table.defineFunction("RocksDB", "getEnv", "J:J", call -> HandleTable.ENVIRONMENT_HANDLE);
    table.defineProcedure("RocksDB", "flush", "JJJs", DatabaseMethods::flushFamilies);
    table.defineProcedure(
        "RocksDB", "flushWal", "JZ", call -> call.getDatabase().flushWal(true, call.getBoolean(1)));
    table.defineProcedure(
        "RocksDB", "syncWal", "J", call -> call.getDatabase().flushWal(false, true));
    table.defineProcedure(
        "RocksDB", "pauseBackgroundWork", "J", call -> call.getDatabase().pauseBackgroundWork());
    table.defineProcedure(
        "RocksDB",
        "continueBackgroundWork",
        "J",
        call -> call.getDatabase().continueBackgroundWork());
    table.defineProcedure(
        "RocksDB",
        "compactRange",
        "JRRJJ",
        call ->
            call.getDatabase()
                .compactRange(
                    call.getFamily(),
                    call.arguments()[1] == null ? null : call.getBytes(0),
                    call.arguments()[3] == null ? null : call.getBytes(1)));
    table.defineProcedure(
        "RocksDB",
        "deleteFilesInRanges",
        "JJMZ",
        call -> {
          byte[][] keys = call.getArgument(2, byte[][].class);
          for (int index = 0; index < keys.length; index += 2) {
            call.getDatabase()
                .deleteFilesInRange(
                    call.getFamily(), keys[index], keys[index + 1], call.getBoolean(3));
          }
        });
  }

  private static void defineOpen(
      MethodTable table, String owner, String name, DatabaseOptions.Access access) {
    table.defineFunction(
        owner,
        name,
        "JSZ?:J",
        call -> {
          OptionValues options = call.getObject(0, OptionValues.class);
          FamilyDescriptor family =
              options.createFamilyDescriptor(FamilyDescriptor.getDefaultName());
          return registerDatabase(call, openDatabase(call, access, List.of(family)));
        });
    table.defineFunction(
        owner,
        name,
        "JSMJsZ?:Js",
        call -> {
          byte[][] names = call.getArgument(2, byte[][].class);
          long[] optionHandles = call.getArgument(3, long[].class);
          List<FamilyDescriptor> families = new ArrayList<>();
          for (int index = 0; index < names.length; index++) {
            OptionValues options = call.resolveHandle(optionHandles[index], OptionValues.class);
            families.add(options.createFamilyDescriptor(names[index]));
          }
          Database database = openDatabase(call, access, families);
          long[] handles = new long[1 + names.length];
          handles[0] = registerDatabase(call, database);
          for (int index = 0; index < names.length; index++) {
            handles[1 + index] = call.registerObject(database.getFamily(names[index]));
          }
          return handles;
        });
  }

  private static long registerDatabase(NativeCall call, Database database) {
    long handle = call.registerObject(database);
    return call.signature().owner().equals("OptimisticTransactionDB")
        ? call.registerObject(new TransactionalDatabase(database, handle))
        : handle;
  }

  private static Database openDatabase(
      NativeCall call, DatabaseOptions.Access access, List<FamilyDescriptor> families)
      throws IOException {
    if (access == DatabaseOptions.Access.READ_ONLY && call.getBoolean(-1)) {
      throw new UnsupportedFeatureException("errorIfWalFileExists");
    }
    OptionValues options = call.getObject(0, OptionValues.class);
    if (access != DatabaseOptions.Access.READ_ONLY) {
      options.validateCombinations(families);
    }
    return new Database(
        call.host(), call.getPath(1), options.createDatabaseOptions(access, call), families);
  }

  private static void flushFamilies(NativeCall call) throws IOException {
    Database database = call.getDatabase();
    List<ColumnFamily> families =
        call.arguments()[2] instanceof long[] handles
            ? LongStream.of(handles)
                .mapToObj(handle -> call.resolveHandle(handle, ColumnFamily.class))
                .toList()
            : List.of(database.getDefaultFamily());
    database.requestFlush(
        families, call.getObject(1, OptionValues.class).isEnabled("waitforflush"));
  }
}
