package io.crashpoint.junit;

import io.crashpoint.target.Target;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives the tests of a class a {@link Crashpoint} parameter. The target is loaded once for the
 * class, from the test's class path into a class loader of its own.
 */
@java.lang.annotation.Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Inherited
@ExtendWith(CrashpointExtension.class)
public @interface CrashpointTarget {
  /** The adapter, which needs a public constructor without parameters. */
  Class<? extends Target> adapter();

  /** One class from each jar or class directory of the library under test. */
  Class<?>[] library();

  /** Where the files of findings are written. */
  String outputDirectory() default "target/crashpoint";
}
