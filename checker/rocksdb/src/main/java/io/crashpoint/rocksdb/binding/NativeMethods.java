package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.EngineHost;
import io.crashpoint.rocksdb.engine.StatusException;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Dispatches the calls of rewritten native methods. */
public final class NativeMethods {
  private record Binding(Signature signature, MethodTable.@Nullable Handler handler) {}

  private static final byte NO_SPACE_SUBCODE = 4;
  private static final MethodTable TABLE = createTable();
  private static final Map<String, Binding> BINDINGS = new ConcurrentHashMap<>();

  private NativeMethods() {}

  /**
   * Runs the native {@code method} of {@code owner}, and returns its boxed result.
   *
   * @throws UnsupportedFeatureException if the call is not emulated
   * @throws InvalidAccessException if the real engine would crash its process
   * @throws Exception a {@code RocksDBException} of {@code owner}'s class loader
   */
  public static @Nullable Object callNative(
      EngineHost host, HandleTable handles, Class<?> owner, String method, Object[] arguments)
      throws Exception {
    Binding binding = BINDINGS.computeIfAbsent(method, NativeMethods::bindMethod);
    if (binding.handler == null) {
      throw new UnsupportedFeatureException("the native method " + method);
    }
    NativeCall call = new NativeCall(host, handles, owner, binding.signature, arguments);
    try {
      return binding.handler.handleCall(call);
    } catch (IOException failure) {
      String message = String.valueOf(failure.getMessage());
      byte subcode = StatusException.isNoSpace(failure) ? NO_SPACE_SUBCODE : 0;
      Object status =
          call.createJavaObject(
              "Status", StatusException.getCode(failure).getValue(), subcode, message);
      Exception exception = (Exception) call.createJavaObject("RocksDBException", message, status);
      exception.initCause(failure);
      throw exception;
    }
  }

  private static Binding bindMethod(String method) {
    Signature signature = Signature.parse(method);
    return new Binding(signature, TABLE.findHandler(signature));
  }

  private static MethodTable createTable() {
    MethodTable table = new MethodTable();
    table.defineProcedure(".*", "loadLibrary", ".*", call -> {});
    DatabaseMethods.defineMethods(table);
    FamilyMethods.defineMethods(table);
    ReadMethods.defineMethods(table);
    WriteMethods.defineMethods(table);
    IteratorMethods.defineMethods(table);
    TransactionMethods.defineMethods(table);
    FileMethods.defineMethods(table);
    PropertyMethods.defineMethods(table);
    OptionMethods.defineMethods(table);
    table.defineProcedure(".*", "disposeInternal", "J", NativeCall::disposeObject);
    return table;
  }
}
