package io.crashpoint.report;

/**
 * Whether the old build of a gate has a finding.
 *
 * @param status introduced, undecided or pre-existing
 * @param detail the evidence for {@code status}
 */
public record FindingOrigin(FindingStatus status, String detail) {}
