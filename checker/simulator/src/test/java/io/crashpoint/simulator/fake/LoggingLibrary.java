package io.crashpoint.simulator.fake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints exceptions. Each call of the library's own {@code getMessage} shows in the trace. */
public final class LoggingLibrary {
  private static int messageCount;

  private LoggingLibrary() {}

  public static void printExceptions(Path directory) throws IOException {
    IOException outer = new IOException("outer");
    outer.addSuppressed(new CountingException());
    outer.printStackTrace();
    new IOException("wrapper", new CountingException()).printStackTrace();
    new IOException("plain").printStackTrace();
    Files.write(directory.resolve("count"), new byte[messageCount]);
  }

  @SuppressWarnings("serial")
  private static final class CountingException extends Exception {
    @Override
    public String getMessage() {
      return "call " + ++messageCount;
    }
  }
}
