package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.sandbox.coverage.CoverageSite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a campaign left untested in the library's code.
 *
 * @param storageCalls those before which no run or probe crashed a node
 * @param handlers the catch clauses that never ran
 * @param recoveryBranches the branches of recovery code that did not go both ways
 */
public record UncoveredSites(Group storageCalls, Group handlers, Group recoveryBranches) {
  /** {@code entries} of the library's {@code siteCount} sites of one kind. */
  public record Group(long siteCount, List<Entry> entries) {}

  /** {@code executed} tells whether any run reached {@code site} at all. */
  public record Entry(CoverageSite site, boolean executed) {
    /** Returns the site as a stack trace names it, with the call or the caught exception. */
    public String formatSite() {
      return "%s.%s:%s %s"
          .formatted(site.className(), site.methodName(), site.line(), site.detail())
          .strip();
    }
  }

  /** {@code shown} tells whether the campaign has shown a feature. */
  public static UncoveredSites findSites(List<CoverageSite> sites, Predicate<Feature> shown) {
    return new UncoveredSites(
        findGroup(sites, CoverageSite.Kind.STORAGE_CALL, shown),
        findGroup(sites, CoverageSite.Kind.HANDLER, shown),
        findGroup(sites, CoverageSite.Kind.BRANCH, shown));
  }

  private static Group findGroup(
      List<CoverageSite> sites, CoverageSite.Kind kind, Predicate<Feature> shown) {
    List<CoverageSite> selected = sites.stream().filter(site -> site.kind() == kind).toList();
    List<Entry> entries = new ArrayList<>();
    for (CoverageSite site : selected) {
      boolean passed = shown.test(SiteFeatures.createExecuted(site, false));
      boolean taken = shown.test(SiteFeatures.createExecuted(site, true));
      boolean covered =
          switch (kind) {
            case STORAGE_CALL -> shown.test(SiteFeatures.createCrashed(site));
            case ENTRY, HANDLER -> passed;
            case BRANCH -> passed && taken;
          };
      if (!covered) {
        entries.add(new Entry(site, passed || taken));
      }
    }
    return new Group(selected.size(), entries);
  }

  /** Returns the groups by their names in reports. */
  public Map<String, Group> listGroups() {
    Map<String, Group> groups = new LinkedHashMap<>();
    groups.put("storage calls never crashed", storageCalls);
    groups.put("error handlers never run", handlers);
    groups.put("recovery branches not taken both ways", recoveryBranches);
    return groups;
  }
}
