package io.crashpoint.rocksdb.program;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.rocksdb.RocksDBException;

/** The results of a program, with each failure as its status code. */
final class Transcript {
  interface Action {
    void run() throws Exception;
  }

  final List<String> lines = new ArrayList<>();

  void recordResult(String name, Callable<Object> function) throws Exception {
    try {
      lines.add(name + ": " + formatValue(function.call()));
    } catch (RocksDBException exception) {
      lines.add(name + ": " + exception.getStatus().getCode());
    }
  }

  void recordOutcome(String name, Action action) throws Exception {
    recordResult(
        name,
        () -> {
          action.run();
          return "done";
        });
  }

  private static String formatValue(Object value) {
    if (value instanceof byte[] bytes) {
      return new String(bytes);
    } else if (value instanceof ByteBuffer buffer) {
      return buffer.position()
          + "-"
          + buffer.limit()
          + " "
          + StandardCharsets.UTF_8.decode(buffer.duplicate());
    }
    return value instanceof List<?> list
        ? list.stream().map(Transcript::formatValue).toList().toString()
        : String.valueOf(value);
  }
}
