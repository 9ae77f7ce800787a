package io.crashpoint.task.history;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link History} says about a finding, apart from its nights.
 *
 * @param severity its label, such as {@code data-loss}
 * @param profiles those of the campaign's own search in which it occurred
 * @param settings the library settings of its simplest run that are not at their default, as
 *     NAME=VALUE; null if they are unknown
 * @param owner empty if it has none
 * @param ticket empty if it has none
 */
public record FindingFacts(
    String id,
    String signature,
    String title,
    String severity,
    List<String> profiles,
    @Nullable List<String> settings,
    String owner,
    String ticket) {

  /** Returns these facts with all profiles, and with the fewer settings. */
  public FindingFacts mergeEarlier(FindingFacts earlier) {
    boolean simpler =
        earlier.settings != null && (settings == null || earlier.settings.size() < settings.size());
    return new FindingFacts(
        id,
        signature,
        title,
        severity,
        Stream.concat(profiles.stream(), earlier.profiles.stream()).distinct().sorted().toList(),
        simpler ? earlier.settings : settings,
        owner,
        ticket);
  }

  public boolean occursWithDefaults() {
    return settings != null && settings.isEmpty();
  }

  /** Shrinking has a budget, so a finding may not need every setting that it has kept. */
  public String describeSettings() {
    if (settings == null) {
      return "unknown settings";
    }
    return settings.isEmpty() ? "default settings" : "seen with " + String.join(", ", settings);
  }

  /** Returns whether {@link #ticket} is safe as the target of a link. */
  public boolean hasTicketUrl() {
    return ticket.matches("https?://\\S+");
  }
}
