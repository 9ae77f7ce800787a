package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.ConsoleStream;
import io.crashpoint.sandbox.runtime.Overrides;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.threads.StaticFields;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Formatter;
import java.util.logging.LogRecord;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hides the frames of the JDK and of the checker from a target. They differ between JDKs, and
 * between a search and a replay, and a message that carries an exception would differ with them.
 */
public final class PortableStackTraces {
  private static final List<String> JDK_PREFIXES =
      List.of("java.", "javax.", "jdk.", "sun.", "com.sun.");

  /** The packages of the checker that a target can call. The bundled targets share the prefix. */
  private static final Pattern CHECKER_PACKAGES =
      Pattern.compile(
          "io\\.crashpoint\\.(disk|rocksdb\\.(binding|engine)"
              + "|sandbox(?=\\.(Api|Target)ClassLoader)"
              + "|sandbox\\.(concurrent|digest|files|loops|management|memory|names|ordering|random"
              + "|runtime|sockets|stores|tcp|threads|time)"
              + "|simulator\\.(application|client|cluster|deployment|fault|network|node|recording"
              + "|restore|run|storage|workload))\\.");

  /** The frames below these classes are those of whatever runs the simulation. */
  private static final Set<String> ENTRY_CLASSES =
      Set.of(
          ThreadScheduler.class.getName(),
          "io.crashpoint.simulator.node.SandboxTaskRunner",
          "io.crashpoint.simulator.node.IsolatedNode",
          "io.crashpoint.simulator.Simulation");

  /**
   * Stands for the hidden frames in which an exception was created. Code tests for such a frame.
   */
  private static final StackTraceElement JDK_FRAME =
      new StackTraceElement("java.lang.Throwable", "<jdk>", null, -1);

  private PortableStackTraces() {}

  @Replaces(Throwable.class)
  public static StackTraceElement[] getStackTrace(Throwable exception) {
    return filterFrames(exception.getStackTrace());
  }

  @Replaces(Throwable.class)
  public static void printStackTrace(Throwable exception, PrintStream stream) {
    if (!ConsoleStream.canSkipPrinting(exception, stream)) {
      ConsoleStream.printStackTrace(selectPrintable(exception, "PrintStream"), stream);
    }
  }

  @Replaces(Throwable.class)
  public static void printStackTrace(Throwable exception, PrintWriter writer) {
    ConsoleStream.printStackTrace(selectPrintable(exception, "PrintWriter"), writer);
  }

  /** Replaces {@code super.printStackTrace(stream)} where that is the JDK's method. */
  public static void printSuperStackTrace(Throwable exception, PrintStream stream) {
    ConsoleStream.printStackTrace(PrintableCopy.create(exception, new IdentityHashMap<>()), stream);
  }

  /** Replaces {@code super.printStackTrace(writer)} where that is the JDK's method. */
  public static void printSuperStackTrace(Throwable exception, PrintWriter writer) {
    ConsoleStream.printStackTrace(PrintableCopy.create(exception, new IdentityHashMap<>()), writer);
  }

  @Replaces(Formatter.class)
  public static String format(Formatter formatter, LogRecord entry) {
    Throwable exception = entry.getThrown();
    if (exception == null || Sandbox.isTargetClass(formatter.getClass())) {
      return formatter.format(entry);
    }
    entry.setThrown(PrintableCopy.create(exception, new IdentityHashMap<>()));
    try {
      return formatter.format(entry);
    } finally {
      entry.setThrown(exception);
    }
  }

  /** Filters the result of a {@code replaceObject}, which may be an exception's frames. */
  public static @Nullable Object filterSerialized(@Nullable Object object) {
    return object instanceof StackTraceElement[] frames ? filterFrames(frames) : object;
  }

  @Replaces(StackWalker.class)
  public static <T> T walk(
      StackWalker walker, Function<? super Stream<StackWalker.StackFrame>, ? extends T> function) {
    // A thread cannot be suspended inside the JDK's walk, so the function runs after it.
    List<StackWalker.StackFrame> visible =
        walker.walk(frames -> selectVisible(frames, StackWalker.StackFrame::getClassName).toList());
    return function.apply(visible.stream());
  }

  @Replaces(StackWalker.class)
  public static void forEach(StackWalker walker, Consumer<? super StackWalker.StackFrame> action) {
    walk(walker, Stream::toList).forEach(action);
  }

  /** Returns the running thread's stack. As in the JDK, its second frame is that of the caller. */
  static StackTraceElement[] captureThreadStack() {
    return Stream.concat(
            Stream.of(new StackTraceElement("java.lang.Thread", "getStackTrace", null, -1)),
            Arrays.stream(getStackTrace(new Throwable())).skip(1))
        .toArray(StackTraceElement[]::new);
  }

  private static <T> Stream<T> selectVisible(Stream<T> frames, Function<T, String> className) {
    return frames
        .takeWhile(frame -> !ENTRY_CLASSES.contains(className.apply(frame)))
        .filter(frame -> !isHidden(className.apply(frame)));
  }

  private static boolean isHidden(String className) {
    return className.startsWith("io.crashpoint.")
        ? CHECKER_PACKAGES.matcher(className).lookingAt()
        : JDK_PREFIXES.stream().anyMatch(className::startsWith);
  }

  private static StackTraceElement[] filterFrames(StackTraceElement[] frames) {
    return Stream.concat(
            Arrays.stream(frames)
                .limit(1)
                .filter(frame -> isHidden(frame.getClassName()))
                .map(frame -> JDK_FRAME),
            selectVisible(Arrays.stream(frames), StackTraceElement::getClassName)
                .map(StaticFields::restoreFrame))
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

  /** Returns a filtered copy, unless {@code exception} prints itself to an {@code outputClass}. */
  private static Throwable selectPrintable(Throwable exception, String outputClass) {
    return Overrides.hasOverride(exception, "printStackTrace(Ljava/io/" + outputClass + ";)V")
        ? exception
        : PrintableCopy.create(exception, new IdentityHashMap<>());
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
    protected @Nullable Object replaceObject(Object object) throws IOException {
      return filterSerialized(object);
    }
  }
}
