package io.crashpoint.model.linearizability;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.Event;
import org.jspecify.annotations.Nullable;

/**
 * The operations behind a violation of linearizability.
 *
 * @param culprit the first operation whose response has no order
 * @param foundValue what {@code culprit} found; empty for nothing
 * @param write the write that is missing, or visible although it was refused; otherwise null
 */
public record ClientAnomaly(
    SubCase subCase,
    Event.OperationStarted culprit,
    String foundValue,
    Event.@Nullable OperationStarted write) {}
