package io.crashpoint.task;

import java.util.List;
import java.util.SortedMap;

/**
 * How a campaign ended.
 *
 * @param verdict its label, such as {@code pass} or {@code known-violations}
 * @param failedChecks the name and detail of each check that did not pass
 * @param files the artifact hash of each output file, by its relative path, such as {@code
 *     report.html} or {@code findings/ID.yaml}
 */
public record CampaignOutcome(
    String verdict, String headline, List<String> failedChecks, SortedMap<String, String> files) {}
