package io.crashpoint.task.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The findings of all campaigns of a series, in bounded size.
 *
 * @param nights the last {@link #MAX_NIGHT_COUNT} campaigns, the oldest first
 * @param findings the most recently seen first
 */
public record History(List<Night> nights, List<FindingHistory> findings) {
  public static final History EMPTY = new History(List.of(), List.of());
  public static final int MAX_NIGHT_COUNT = 90;
  public static final int MAX_FINDING_COUNT = 10_000;

  /** A page shows the rates of so many nights. */
  private static final int RECENT_NIGHT_COUNT = 14;

  /** Returns this history with one more campaign. */
  public History addNight(NightFindings campaign) {
    long number = nights.isEmpty() ? 1 : getLastNight().number() + 1;
    Night night = new Night(number, campaign.date(), campaign.build(), campaign.runCount());
    Map<String, FindingHistory> earlierById = indexFindings();
    Map<String, FindingHistory> updatedById = new LinkedHashMap<>();
    Set<String> replacedIds = new HashSet<>();
    for (NightFindings.Occurrence occurrence : campaign.occurrences()) {
      String id = occurrence.facts().id();
      FindingHistory earlier =
          earlierById.getOrDefault(id, earlierById.get(occurrence.earlierId()));
      updatedById.put(id, addOccurrence(earlier, occurrence, night));
      replacedIds.addAll(List.of(id, earlier == null ? id : earlier.facts().id()));
    }
    Set<String> fixedIds = Set.copyOf(campaign.fixedIds());
    for (FindingHistory absent : findings) {
      String id = absent.facts().id();
      if (!replacedIds.contains(id)) {
        Night fixed = !absent.isFixed() && fixedIds.contains(id) ? night : absent.fixed();
        updatedById.put(
            id,
            new FindingHistory(
                absent.facts(), absent.first(), absent.last(), fixed, copyCounts(absent, night)));
      }
    }
    return new History(
        Stream.concat(nights.stream(), Stream.of(night))
            .filter(kept -> kept.number() > number - MAX_NIGHT_COUNT)
            .toList(),
        updatedById.values().stream().limit(MAX_FINDING_COUNT).toList());
  }

  private static FindingHistory addOccurrence(
      @Nullable FindingHistory earlier, NightFindings.Occurrence occurrence, Night night) {
    SortedMap<Long, Long> runCounts =
        earlier == null ? new TreeMap<>() : copyCounts(earlier, night);
    runCounts.put(night.number(), occurrence.runCount());
    Night known = occurrence.firstNight();
    Night first =
        known == null ? night : new Night(0, known.date(), known.build(), known.runCount());
    return earlier == null
        ? new FindingHistory(occurrence.facts(), first, night, null, runCounts)
        : new FindingHistory(
            occurrence.facts().mergeEarlier(earlier.facts()),
            earlier.first(),
            night,
            earlier.fixed(),
            runCounts);
  }

  /** Returns the run counts of the nights that remain once {@code night} is added. */
  private static SortedMap<Long, Long> copyCounts(FindingHistory finding, Night night) {
    return new TreeMap<>(finding.runCounts().tailMap(night.number() - MAX_NIGHT_COUNT + 1));
  }

  public Map<String, FindingHistory> indexFindings() {
    Map<String, FindingHistory> findingsById = new HashMap<>();
    findings.forEach(finding -> findingsById.put(finding.facts().id(), finding));
    return findingsById;
  }

  /** This history must not be empty. */
  public Night getLastNight() {
    return nights.get(nights.size() - 1);
  }

  public List<Night> listRecentNights() {
    return nights.subList(Math.max(0, nights.size() - RECENT_NIGHT_COUNT), nights.size());
  }
}
