package io.crashpoint.sandbox.runtime;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a target's {@code System.out} and {@code System.err}, and writes to the running node's
 * log. What is written outside any node's task, as in a shared static initializer, is dropped.
 */
@SuppressWarnings("AnnotateFormatMethod") // The callers are rewritten bytecode.
public final class ConsoleStream extends PrintStream {
  /** One stream for all threads would make parallel runs wait for its lock. */
  private static final ThreadLocal<PrintStream> STREAMS =
      ThreadLocal.withInitial(ConsoleStream::new);

  /** The methods of an exception that printing it may call. */
  private static final List<String> PRINTING_METHODS =
      List.of(
          "toString()Ljava/lang/String;",
          "getMessage()Ljava/lang/String;",
          "getLocalizedMessage()Ljava/lang/String;",
          "getCause()Ljava/lang/Throwable;",
          "getStackTrace()[Ljava/lang/StackTraceElement;",
          "printStackTrace(Ljava/io/PrintStream;)V");

  /** Ends a cycle of causes. */
  private static final int MAX_CAUSE_DEPTH = 20;

  private static final class NodeLog extends OutputStream {
    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
      if (environment != null) {
        environment.writeLog(new String(bytes, offset, length, StandardCharsets.UTF_8));
      }
    }
  }

  private ConsoleStream() {
    super(new NodeLog(), false, StandardCharsets.UTF_8);
  }

  /** A logging framework may keep the result, so it finds the node at each write. */
  public static PrintStream getStream() {
    return STREAMS.get();
  }

  /** Replaces {@code System.in}. */
  public static InputStream getInput() {
    return Objects.requireNonNullElseGet(
        JdkGlobals.getCurrent().input, InputStream::nullInputStream);
  }

  /** Replaces {@code System.out}. */
  public static PrintStream getOutput() {
    return Objects.requireNonNullElseGet(JdkGlobals.getCurrent().output, STREAMS::get);
  }

  /** Replaces {@code System.err}. */
  public static PrintStream getErrorOutput() {
    return Objects.requireNonNullElseGet(JdkGlobals.getCurrent().errorOutput, STREAMS::get);
  }

  @Replaces(System.class)
  public static void setIn(InputStream stream) {
    JdkGlobals.getCurrent().input = stream;
  }

  @Replaces(System.class)
  public static void setOut(PrintStream stream) {
    JdkGlobals.getCurrent().output = stream;
  }

  @Replaces(System.class)
  public static void setErr(PrintStream stream) {
    JdkGlobals.getCurrent().errorOutput = stream;
  }

  /** Prints with one call, because the JDK would enter the real monitor of {@code stream}. */
  public static void printStackTrace(Throwable exception, PrintStream stream) {
    if (canSkipPrinting(exception, stream)) {
      return;
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    exception.printStackTrace(new PrintStream(text, false, StandardCharsets.UTF_8));
    stream.print(text.toString(StandardCharsets.UTF_8));
  }

  /**
   * Returns whether printing {@code exception} to {@code stream} has no effect: nobody reads the
   * text, and no code of the target would run. A search and a replay therefore stay equal.
   */
  public static boolean canSkipPrinting(Throwable exception, PrintStream stream) {
    if (!(stream instanceof ConsoleStream) || !isLogDiscarded()) {
      return false;
    }
    Throwable current = exception;
    for (int depth = 0; depth < MAX_CAUSE_DEPTH && hasOnlyJdkMethods(current); depth++) {
      current = current.getCause();
      if (current == null) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasOnlyJdkMethods(Throwable exception) {
    return exception.getSuppressed().length == 0
        && PRINTING_METHODS.stream().noneMatch(method -> Overrides.hasOverride(exception, method));
  }

  private static boolean isLogDiscarded() {
    return Sandbox.getCurrent().getRunState().isLogDiscarded;
  }

  public static void printStackTrace(Throwable exception, PrintWriter writer) {
    StringWriter text = new StringWriter();
    exception.printStackTrace(new PrintWriter(text));
    // Only println flushes a writer with automatic flushing.
    writer.println(text.toString().stripTrailing());
  }

  @Override
  public void println(@Nullable String line) {
    if (!isLogDiscarded()) {
      super.println(line);
    }
  }

  /** Formats without the real monitor, since a thread can be suspended in a {@code toString}. */
  @Override
  public PrintStream format(Locale locale, String format, Object... arguments) {
    return append(String.format(locale, format, arguments));
  }

  @Override
  public PrintStream format(String format, Object... arguments) {
    return append(LocaleCalls.format(format, arguments));
  }
}
