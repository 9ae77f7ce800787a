package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.StaticInitializers;
import io.crashpoint.sandbox.runtime.TargetLoader;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Repeats for each class loader the discovery that {@link DriverManager} makes once in a JVM. */
public final class JdbcDrivers {
  private JdbcDrivers() {}

  /** Precedes each lookup in {@link DriverManager}. A driver registers when it is initialized. */
  public static void loadDrivers() {
    ClassLoader loader = Sandbox.findTargetLoader();
    if (!(loader instanceof TargetLoader target)
        || target.getRegistrations().containsKey(Driver.class)) {
      return;
    }
    // Like a static initializer, the discovery must not affect the run that triggers it.
    StaticInitializers.enterInitializer(DriverManager.class.getName());
    try {
      var unused = DriverManager.getDrivers();
      ServiceLoader.load(Driver.class, loader).forEach(driver -> {});
    } catch (ServiceConfigurationError | LinkageError unusableDriver) {
      // DriverManager also ends its discovery there, without an exception.
    } finally {
      StaticInitializers.exitInitializer();
    }
    target.getRegistrations().put(Driver.class, true);
  }
}
