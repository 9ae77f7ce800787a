package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.ConsoleStream;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.threads.StaticFields;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Hides the frames of the JDK and of the checker from a target. They differ between JDKs, and
 * between a search and a replay, and a message that carries an exception would differ with them.
 */
public final class PortableStackTraces {
  private static final Pattern HIDDEN_CLASSES =
      Pattern.compile(
          "(java|javax|jdk|sun|com\\.sun|io\\.crashpoint\\.sandbox\\.(concurrent|files|sockets|tcp|threads|runtime))\\.");

  private PortableStackTraces() {}

  @Replaces(Throwable.class)
  public static StackTraceElement[] getStackTrace(Throwable exception) {
    return filterFrames(exception.getStackTrace());
  }

  @Replaces(Throwable.class)
  public static void printStackTrace(Throwable exception, PrintStream stream) {
    if (!ConsoleStream.canSkipPrinting(exception, stream)) {
      ConsoleStream.printStackTrace(createCopy(exception), stream);
    }
  }

  @Replaces(Throwable.class)
  public static void printStackTrace(Throwable exception, PrintWriter writer) {
    ConsoleStream.printStackTrace(createCopy(exception), writer);
  }

  /** Returns the running thread's stack. As in the JDK, its second frame is that of the caller. */
  static StackTraceElement[] captureThreadStack() {
    return Stream.concat(
            Stream.of(new StackTraceElement("java.lang.Thread", "getStackTrace", null, -1)),
            Arrays.stream(getStackTrace(new Throwable())))
        .toArray(StackTraceElement[]::new);
  }

  /** The frames below a simulated thread are those of whatever runs the simulation. */
  private static StackTraceElement[] filterFrames(StackTraceElement[] frames) {
    return Arrays.stream(frames)
        .takeWhile(frame -> !frame.getClassName().equals(ThreadScheduler.class.getName()))
        .filter(frame -> !HIDDEN_CLASSES.matcher(frame.getClassName()).lookingAt())
        .map(StaticFields::restoreFrame)
        // Serialization writes a repeated instance of a string as a reference.
        .map(
            frame ->
                new StackTraceElement(
                    frame.getClassName().intern(),
                    frame.getMethodName().intern(),
                    frame.getFileName() == null ? null : frame.getFileName().intern(),
                    frame.getLineNumber()))
        .toArray(StackTraceElement[]::new);
  }

  private static Throwable createCopy(Throwable exception) {
    return PrintableCopy.create(exception, new IdentityHashMap<>());
  }

  /** Prints like its original, with filtered frames. */
  @SuppressWarnings({"serial", "OverrideThrowableToString"})
  private static final class PrintableCopy extends Throwable {
    private final String text;

    private PrintableCopy(Throwable original) {
      text = original.toString();
      setStackTrace(filterFrames(original.getStackTrace()));
    }

    static Throwable create(Throwable original, IdentityHashMap<Throwable, Throwable> copies) {
      Throwable copy = copies.get(original);
      if (copy == null) {
        copy = new PrintableCopy(original);
        copies.put(original, copy);
        if (original.getCause() != null) {
          copy.initCause(create(original.getCause(), copies));
        }
        for (Throwable suppressed : original.getSuppressed()) {
          copy.addSuppressed(create(suppressed, copies));
        }
      }
      return copy;
    }

    /** The copy gets the frames of its original. */
    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    public Throwable fillInStackTrace() {
      return this;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  /** Serializes exceptions with filtered frames. */
  public static class FilteringOutputStream extends ObjectOutputStream {
    public FilteringOutputStream(OutputStream output) throws IOException {
      super(output);
      enableReplaceObject(true);
    }

    /** For a subclass that implements serialization itself. */
    protected FilteringOutputStream() throws IOException {}

    @Override
    protected Object replaceObject(Object object) throws IOException {
      return object instanceof StackTraceElement[] frames ? filterFrames(frames) : object;
    }
  }
}
