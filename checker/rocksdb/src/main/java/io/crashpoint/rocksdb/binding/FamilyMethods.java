package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.DatabaseDirectory;
import io.crashpoint.rocksdb.engine.FamilyDescriptor;
import java.io.IOException;

/** The methods that list, create and drop column families. */
final class FamilyMethods {
  private FamilyMethods() {}

  static void defineMethods(MethodTable table) {
    table.defineFunction("RocksDB", "listColumnFamilies", "JS:M", FamilyMethods::listFamilies);
    table.defineFunction(
        "RocksDB", "getDefaultColumnFamily", "J:J", call -> call.registerObject(call.getFamily()));
    table.defineFunction(
        "RocksDB",
        "createColumnFamily",
        "JRJ:J",
        call -> createFamily(call, call.getLong(-1), call.getBytes(0)));
    table.defineFunction(
        "RocksDB",
        "createColumnFamilies",
        "JJs?M:Js",
        call -> {
          byte[][] names = call.getArgument(2, byte[][].class);
          long[] handles = new long[names.length];
          for (int index = 0; index < names.length; index++) {
            long optionHandle =
                call.arguments()[1] instanceof long[] each ? each[index] : call.getLong(1);
            handles[index] = createFamily(call, optionHandle, names[index]);
          }
          return handles;
        });
    table.defineProcedure(
        "RocksDB",
        "dropColumnFamily",
        "JJ",
        call -> call.getDatabase().dropFamily(call.getFamily()));
    table.defineProcedure(
        "RocksDB",
        "dropColumnFamilies",
        "JJs",
        call -> {
          for (long handle : call.getArgument(1, long[].class)) {
            call.getDatabase().dropFamily(call.resolveHandle(handle, ColumnFamily.class));
          }
        });
    table.defineFunction(
        "ColumnFamilyHandle",
        "getName",
        "J:R",
        call -> call.getFamily().getDescriptor().name().clone());
    table.defineFunction("ColumnFamilyHandle", "getID", "J:I", call -> call.getFamily().getId());
  }

  private static byte[][] listFamilies(NativeCall call) {
    try {
      return DatabaseDirectory.listFamilyNames(call.getPath(1)).toArray(byte[][]::new);
    } catch (IOException ignored) {
      // rocksdbjni ignores the status of this call.
      return new byte[0][];
    }
  }

  private static long createFamily(NativeCall call, long optionHandle, byte[] name)
      throws IOException {
    FamilyDescriptor descriptor =
        call.resolveHandle(optionHandle, OptionValues.class).createFamilyDescriptor(name);
    return call.registerObject(call.getDatabase().createFamily(descriptor));
  }
}
