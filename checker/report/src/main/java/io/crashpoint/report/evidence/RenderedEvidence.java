package io.crashpoint.report.evidence;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.model.Violation;
import java.util.List;

/**
 * The {@link Evidence} of a finding as each report shows it, so that a report needs no replay.
 *
 * @param diskModel the mildest model that the run's faults need
 * @param text the lines of the terminal report
 * @param html the elements of the HTML report
 * @param logLines what the library logged
 */
public record RenderedEvidence(
    Violation violation,
    DiskModel diskModel,
    String diskModelDescription,
    String text,
    String html,
    List<String> logLines) {}
