package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.report.Tracking;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earlier findings of a campaign. They label its findings, and never exempt a violation.
 *
 * @param findings those of the baseline directory, then the saved ones
 * @param changedMethods the methods with a line that the baseline's build did not have
 */
public record Baseline(List<FindingFile> findings, SortedSet<String> changedMethods) {
  /**
   * Reads the output directory {@code directory}, unless it is null. It must be of {@code target},
   * unless that is null.
   */
  public static Baseline readBaseline(
      TargetBundle bundle,
      @Nullable String target,
      @Nullable Path directory,
      List<FindingFile> savedFindings)
      throws IOException {
    if (directory == null) {
      return new Baseline(savedFindings, new TreeSet<>());
    }
    return new Baseline(
        Stream.concat(FindingFile.readBaseline(directory, target).stream(), savedFindings.stream())
            .toList(),
        ChangedCode.listChangedMethods(bundle, ChangedCode.readHashes(directory)));
  }

  /** Returns the ids of the baseline's findings that were recorded on the build {@code buildId}. */
  public SortedSet<String> listIdsOfBuild(String buildId) {
    return findings.stream()
        .filter(file -> !file.saved() && buildId.equals(file.parseConfig().finding().get("build")))
        .map(FindingFile::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Baseline withFixedFindings(List<Tracking.FixedFile> fixedFiles) {
    Stream<FindingFile> fixed =
        fixedFiles.stream()
            .map(
                file ->
                    new FindingFile(
                        "the fixed finding " + file.id(),
                        file.id(),
                        file.id(),
                        file.text(),
                        /* saved= */ false));
    return new Baseline(Stream.concat(findings.stream(), fixed).toList(), changedMethods);
  }

  /** Returns this baseline without its findings with {@code ids}. It keeps all saved findings. */
  public Baseline withoutFindings(Set<String> ids) {
    return new Baseline(
        findings.stream().filter(file -> file.saved() || !ids.contains(file.id())).toList(),
        changedMethods);
  }

  /** Returns {@link #changedMethods}, unless {@code findingId} is older than those changes. */
  public Set<String> listSuspectedChanges(String findingId) {
    return findings.stream().anyMatch(file -> file.id().equals(findingId))
        ? Set.of()
        : changedMethods;
  }
}
