package io.crashpoint.model.claim;

import io.crashpoint.trace.StateDigest;

/** A read, and the position of its reply. */
public record AnsweredRead(int node, int incarnation, long sequence, StateDigest state) {}
