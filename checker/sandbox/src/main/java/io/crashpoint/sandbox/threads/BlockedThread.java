package io.crashpoint.sandbox.threads;

import java.util.List;

/** A thread of a deadlock, with the target's frames of its stack, innermost first. */
public record BlockedThread(String name, List<StackTraceElement> frames) {}
