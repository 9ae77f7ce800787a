package io.crashpoint.sandbox.classes;

/** Which part of a bundle a class comes from. */
public enum ClassOrigin {
  LIBRARY,
  ADAPTER,
  DEPENDENCY
}
