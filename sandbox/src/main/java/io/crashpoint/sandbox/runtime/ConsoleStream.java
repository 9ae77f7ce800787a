package io.crashpoint.sandbox.runtime;

import io.crashpoint.target.NodeEnvironment;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Stands for a target's {@code System.out} and {@code System.err}, and writes to the running node's
 * log. What is written outside any node's task, as in a shared static initializer, is dropped.
 */
public final class ConsoleStream extends OutputStream {
  /** One stream for all threads would make parallel runs wait for its lock. */
  private static final ThreadLocal<PrintStream> STREAMS =
      ThreadLocal.withInitial(
          () -> new PrintStream(new ConsoleStream(), false, StandardCharsets.UTF_8));

  private ConsoleStream() {}

  /** A logging framework may keep the result, so it finds the node at each write. */
  public static PrintStream getStream() {
    return STREAMS.get();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      environment.writeLog(new String(bytes, offset, length, StandardCharsets.UTF_8));
    }
  }
}
