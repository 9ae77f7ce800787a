package io.crashpoint.sandbox.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Enumeration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the calls that inspect or end the process. */
public final class ProcessCalls {
  /** Precedes the status in the message of the error that replaces an exit. */
  public static final String EXIT_MESSAGE_PREFIX = "the library called exit(";

  private static final int PROCESSOR_COUNT = 4;

  /** Equals the result of {@code RuntimeMXBean.getPid}. */
  private static final long PROCESS_ID = 1;

  private ProcessCalls() {}

  /** Returns a handle that has only an id. Its other methods are escapes. */
  @Replaces(ProcessHandle.class)
  public static ProcessHandle current() {
    return (ProcessHandle)
        Proxy.newProxyInstance(
            ProcessCalls.class.getClassLoader(),
            new Class<?>[] {ProcessHandle.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "pid" -> PROCESS_ID;
                  case "isAlive" -> true;
                  case "toString" -> Long.toString(PROCESS_ID);
                  case "hashCode" -> Long.hashCode(PROCESS_ID);
                  case "equals" -> arguments[0] instanceof ProcessHandle;
                  default ->
                      throw Escapes.blockEscape(
                          "call of java.lang.ProcessHandle." + method.getName());
                });
  }

  /** A target without threads runs on one of the checker's, whose name varies. */
  @Replaces(Thread.class)
  public static String getName(Thread thread) {
    return isNodeThread(thread) ? JdkGlobals.getCurrent().threadName : thread.getName();
  }

  @Replaces(Thread.class)
  public static void setName(Thread thread, String name) {
    if (isNodeThread(thread)) {
      JdkGlobals.getCurrent().threadName = Objects.requireNonNull(name, "name cannot be null");
    } else {
      thread.setName(name);
    }
  }

  @Replaces(Thread.class)
  public static long threadId(Thread thread) {
    return isNodeThread(thread) ? 1 : thread.getId();
  }

  /** For the {@code super.getId()} of an override, a virtual call would recurse. */
  @Replaces(Thread.class)
  public static long getId(Thread thread) {
    return Overrides.hasOverride(thread, "getId()J") ? 1 : threadId(thread);
  }

  private static boolean isNodeThread(Thread thread) {
    return thread.equals(Thread.currentThread()) && Sandbox.isTargetRunning();
  }

  /** The target's jars stand for the class path. */
  @Replaces({ClassLoader.class, URLClassLoader.class})
  public static ClassLoader getSystemClassLoader() {
    return Sandbox.findTargetLoader();
  }

  @Replaces({ClassLoader.class, URLClassLoader.class})
  public static @Nullable URL getSystemResource(String name) {
    return getSystemClassLoader().getResource(name);
  }

  @Replaces({ClassLoader.class, URLClassLoader.class})
  public static Enumeration<URL> getSystemResources(String name) throws IOException {
    return getSystemClassLoader().getResources(name);
  }

  @Replaces({ClassLoader.class, URLClassLoader.class})
  public static @Nullable InputStream getSystemResourceAsStream(String name) {
    return getSystemClassLoader().getResourceAsStream(name);
  }

  @Replaces(Runtime.class)
  public static int availableProcessors(Runtime runtime) {
    return PROCESSOR_COUNT;
  }

  /** Stops the node instead of the checker. */
  @Replaces(System.class)
  public static void exit(int status) {
    ExitDeletions.deleteFiles();
    stopNode(status);
  }

  private static void stopNode(int status) {
    Error error = new Error(EXIT_MESSAGE_PREFIX + status + ")");
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      environment.reportFailure(error);
    }
    throw error;
  }

  @Replaces(Runtime.class)
  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  @Replaces(Runtime.class)
  public static void halt(Runtime runtime, int status) {
    stopNode(status);
  }
}
