package io.crashpoint.ledger;

import io.crashpoint.model.Severity;

/** A finding, or a group of violations that is not yet confirmed, as a campaign's page lists it. */
public record FindingSummary(
    String id, Severity severity, String message, String seed, long runCount, boolean muted) {}
