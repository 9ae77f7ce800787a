package io.crashpoint.sandbox.loops;

/** A class loader that tells the classes under test from their dependencies. */
public interface ClassSharing {
  /**
   * Returns whether the incarnations of a threaded target share the static fields of {@code
   * className}.
   */
  boolean isSharedClass(String className);
}
