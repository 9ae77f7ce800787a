package io.crashpoint.rocksdb.binding;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The implementations of native methods. The first definition that matches a method applies. */
final class MethodTable {
  /** The body of a method with a result. */
  @FunctionalInterface
  interface Handler {
    @Nullable Object handleCall(NativeCall call) throws IOException;
  }

  /** The body of a method without a result. */
  @FunctionalInterface
  interface VoidHandler {
    void handleCall(NativeCall call) throws IOException;
  }

  private record Definition(Pattern methods, Pattern shape, Handler handler) {}

  private final List<Definition> definitions = new ArrayList<>();

  /**
   * Defines the methods that match two regular expressions.
   *
   * @param owners matches the simple class name
   * @param names matches {@link Signature#name}
   * @param shape matches {@link Signature#shape}, in which {@code Xs} is an array of X
   */
  void defineFunction(String owners, String names, String shape, Handler handler) {
    definitions.add(
        new Definition(
            Pattern.compile("(" + owners + ")\\.(" + names + ")"),
            Pattern.compile(shape),
            handler));
  }

  /** Like {@link #defineFunction}, where {@code parameters} is the shape without the result. */
  void defineProcedure(String owners, String names, String parameters, VoidHandler handler) {
    defineFunction(
        owners,
        names,
        "(" + parameters + "):V",
        call -> {
          handler.handleCall(call);
          return null;
        });
  }

  @Nullable Handler findHandler(Signature signature) {
    String method = signature.owner() + "." + signature.name();
    return definitions.stream()
        .filter(definition -> definition.methods.matcher(method).matches())
        .filter(definition -> definition.shape.matcher(signature.shape()).matches())
        .map(Definition::handler)
        .findFirst()
        .orElse(null);
  }
}
