package io.crashpoint.explorer;

import io.crashpoint.model.Violation;

/**
 * One cause that a run showed.
 *
 * @param id that of the cause
 * @param symptomId names the rule and the way in which it was broken
 * @param seed replays {@code violation}, to {@code traceDigest}
 */
public record RunFinding(
    String id,
    String symptomId,
    Violation violation,
    String seed,
    long traceDigest,
    long eventCount) {}
