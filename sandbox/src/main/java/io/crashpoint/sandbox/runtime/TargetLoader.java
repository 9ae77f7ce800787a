package io.crashpoint.sandbox.runtime;

/** Marks the class loader of a target, which tells its stack frames from those of the checker. */
public interface TargetLoader {}
