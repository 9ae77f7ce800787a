package io.crashpoint.report.html;

import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.finding.Finding;
import java.util.List;

/**
 * What the page of one finding shows. It is rendered when the finding is shrunk, so all that can
 * change until the end of the campaign, such as a run count, is in the index instead.
 *
 * @param suspectedLocations the most likely first
 * @param muteElement an element for the configuration's list "muted" that matches the finding
 * @param replayCommand replays the finding from within the output directory
 */
public record FindingPage(
    Finding finding,
    Evidence evidence,
    List<CodeLocation> suspectedLocations,
    String fileText,
    String muteElement,
    String replayCommand) {}
