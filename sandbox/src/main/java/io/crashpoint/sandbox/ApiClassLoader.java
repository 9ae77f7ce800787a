package io.crashpoint.sandbox;

import io.crashpoint.sandbox.concurrent.SimulatedThread;
import io.crashpoint.sandbox.files.FileCalls;
import io.crashpoint.sandbox.ordering.HashCodes;
import io.crashpoint.sandbox.random.SimulatedRandom;
import io.crashpoint.sandbox.runtime.Loops;
import io.crashpoint.sandbox.threads.StaticFields;
import io.crashpoint.sandbox.time.ClockCalls;
import io.crashpoint.target.Target;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.trace.Event;
import java.util.List;

/**
 * The parent of every target's loader. It exposes the JDK, the adapter API and the replacements, so
 * a library on the checker's own class path can never stand in for the one under test.
 */
final class ApiClassLoader extends ClassLoader {
  private static final List<String> EXPOSED_PACKAGES =
      List.of(
          Target.class.getPackageName(),
          Workload.class.getPackageName(),
          Event.class.getPackageName(),
          Loops.class.getPackageName(),
          SimulatedThread.class.getPackageName(),
          StaticFields.class.getPackageName(),
          FileCalls.class.getPackageName(),
          ClockCalls.class.getPackageName(),
          SimulatedRandom.class.getPackageName(),
          HashCodes.class.getPackageName());

  static {
    registerAsParallelCapable();
  }

  ApiClassLoader() {
    super("crashpoint-api", getPlatformClassLoader());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (!EXPOSED_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('.'))))) {
      throw new ClassNotFoundException(name);
    }
    return Class.forName(name, false, ApiClassLoader.class.getClassLoader());
  }
}
