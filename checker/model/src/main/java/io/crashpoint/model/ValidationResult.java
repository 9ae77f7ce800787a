package io.crashpoint.model;

import java.util.List;

/**
 * The outcome of validating one trace.
 *
 * @param violations in the order found, one for each rule, cause and node; a later one may be a
 *     consequence of the first
 * @param coverage what was observed of each node that the trace records or mentions
 * @param undecidedReasons why the trace cannot pass, even without a violation
 */
public record ValidationResult(
    Verdict verdict,
    List<Violation> violations,
    List<NodeCoverage> coverage,
    List<String> undecidedReasons) {}
