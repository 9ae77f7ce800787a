package io.crashpoint.sandbox.runtime;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/** Turns a call that would make a run nondeterministic into an error that names its call site. */
public final class Escapes {
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** A static initializer runs once, but its escape taints every run of its class loader. */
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
    Sandbox sandbox = Sandbox.getCurrent();
    boolean inTask = sandbox.getEnvironment() != null;
    if (!inTask && !StaticInitializers.isRunning()) {
      return;
    }
    StackWalker.StackFrame caller =
        STACK_WALKER
            .walk(frames -> frames.filter(Sandbox::isTargetFrame).findFirst())
            .orElseThrow();
    String description =
        "%s.%s(%s:%d) escapes the simulation: %s"
            .formatted(
                caller.getClassName(),
                caller.getMethodName(),
                caller.getFileName(),
                caller.getLineNumber(),
                action);
    sandbox.recordEscape(description);
    if (inTask) {
      throw new EscapeError(description);
    }
    INITIALIZER_ESCAPES.putIfAbsent(caller.getDeclaringClass().getClassLoader(), description);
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
