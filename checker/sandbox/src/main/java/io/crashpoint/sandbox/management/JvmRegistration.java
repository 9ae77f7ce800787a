package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.NodeProcess;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.TargetLoader;
import javax.naming.NamingException;
import org.jspecify.annotations.Nullable;

/**
 * A factory or filter that a JVM accepts only once. The JVM gets a dispatcher, which calls the
 * value of the running incarnation, or else the first one of the caller's class loader.
 */
public final class JvmRegistration<T> {
  private final Class<T> type;
  private final Installer installer;
  private boolean installed;

  /** Gives the JDK the dispatcher, and throws an unchecked exception if it is repeated. */
  public interface Installer {
    void installDispatcher() throws NamingException;
  }

  public JvmRegistration(Class<T> type, Installer installer) {
    this.type = type;
    this.installer = installer;
  }

  /** Registers {@code value}. A second call in one incarnation throws the JDK's exception. */
  public synchronized void registerValue(T value) {
    NodeProcess process = Sandbox.getCurrent().getProcess();
    boolean isRepeated =
        process != null && process.getGlobals().getRegistrations().putIfAbsent(type, value) != null;
    // A dependency's static fields are shared, so it may register in only one incarnation.
    if (Sandbox.findTargetLoader() instanceof TargetLoader loader
        && (process == null || loader.isSharedClass(getCallerName()))) {
      loader.getRegistrations().putIfAbsent(type, value);
    }
    if (!installed || isRepeated) {
      try {
        installer.installDispatcher();
      } catch (NamingException exception) {
        throw new IllegalStateException(exception);
      }
      installed = true;
    }
  }

  private static String getCallerName() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.filter(Sandbox::isTargetFrame).findFirst())
        .orElseThrow()
        .getClassName();
  }

  /** Returns what the calling target has registered, or null. */
  public @Nullable T findValue() {
    NodeProcess process = Sandbox.getCurrent().getProcess();
    Object value = process == null ? null : process.getGlobals().getRegistrations().get(type);
    if (value == null && Sandbox.findTargetLoader() instanceof TargetLoader loader) {
      value = loader.getRegistrations().get(type);
    }
    return type.cast(value);
  }
}
