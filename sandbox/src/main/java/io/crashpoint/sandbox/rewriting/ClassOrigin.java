package io.crashpoint.sandbox.rewriting;

/** Which part of a bundle a class comes from. */
public enum ClassOrigin {
  LIBRARY,
  ADAPTER,
  DEPENDENCY
}
