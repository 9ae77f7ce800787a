package io.crashpoint.sandbox.runtime;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Collectors;

/** Turns a call that would make a run nondeterministic into an error that names its call site. */
public final class Escapes {
  /** Says how to resolve an escape that uses a thread. */
  public static final String THREAD_ADVICE =
      "; set threads=simulated in the adapter's interception.properties";

  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** A static initializer runs once, but its escape fails every run of its class loader. */
  private static final Map<ClassLoader, String> INITIALIZER_ESCAPES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Escapes() {}

  /**
   * Records that the caller is about to do {@code action}.
   *
   * @throws EscapeError in a task; a static initializer continues, because an exception would leave
   *     its class unusable
   */
  public static void reportEscape(String action) {
    if (Sandbox.getCurrent().getEnvironment() != null) {
      throw blockEscape(action);
    } else if (StaticInitializers.isRunning()) {
      recordEscape(action);
    }
  }

  /**
   * Records an action that must not happen anywhere, not even in a static initializer or on another
   * thread, and returns the error to throw.
   */
  public static EscapeError blockEscape(String action) {
    return new EscapeError(recordEscape(action));
  }

  private static String recordEscape(String action) {
    List<StackWalker.StackFrame> callers =
        STACK_WALKER.walk(frames -> frames.filter(Sandbox::isTargetFrame).toList());
    Optional<StackWalker.StackFrame> caller = callers.stream().findFirst();
    String description =
        caller.map(Escapes::formatFrame).orElse("The target")
            + " escapes the simulation: "
            + action;
    Sandbox sandbox = Sandbox.getCurrent();
    SandboxedProcess environment = sandbox.getEnvironment();
    if (environment != null && sandbox.getEscape() == null) {
      environment.writeLog(
          callers.stream()
              .map(frame -> "\tat " + formatFrame(frame) + "\n")
              .collect(Collectors.joining("", description + "\n", "")));
    }
    sandbox.recordEscape(description);
    if (environment == null && caller.isPresent()) {
      INITIALIZER_ESCAPES.putIfAbsent(
          caller.get().getDeclaringClass().getClassLoader(), description);
    }
    return description;
  }

  private static String formatFrame(StackWalker.StackFrame frame) {
    return "%s.%s(%s:%s)"
        .formatted(
            frame.getClassName(),
            frame.getMethodName(),
            frame.getFileName(),
            frame.getLineNumber());
  }

  /** Fails the run if a static initializer of {@code target}'s class loader has escaped. */
  public static void checkInitializers(Object target) {
    String description = INITIALIZER_ESCAPES.get(target.getClass().getClassLoader());
    if (description != null) {
      Sandbox.getCurrent().recordEscape(description);
      throw new EscapeError(description);
    }
  }
}
