package io.crashpoint.target;

import java.util.Arrays;

/** Lets one adapter span several releases, and offer only the choices that the bundled one has. */
public final class LibraryRelease {
  private LibraryRelease() {}

  /** Returns whether the library's class {@code owner} has a public method {@code name}. */
  public static boolean hasMethod(Class<?> owner, String name) {
    return Arrays.stream(owner.getMethods()).anyMatch(method -> method.getName().equals(name));
  }
}
