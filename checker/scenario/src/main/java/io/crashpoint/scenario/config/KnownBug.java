package io.crashpoint.scenario.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An entry of the file that the key {@code bugs} names. It changes no run and no verdict.
 *
 * @param title unless it is empty, the findings of this entry are one group, apart from all others
 * @param owner may be empty
 * @param ticket may be empty
 * @param patterns each an id, or a whole signature in which "*" stands for any text
 */
public record KnownBug(String title, String owner, String ticket, List<String> patterns) {
  private static final List<String> FILE_KEYS = List.of("version", "bugs");
  private static final List<String> ENTRY_KEYS = List.of("title", "owner", "ticket", "findings");

  public boolean matchesFinding(String id, String signature) {
    String plain = Signatures.removeEarlierBuildSuffix(signature);
    return patterns.stream()
            .anyMatch(
                pattern -> pattern.equalsIgnoreCase(id) || Mute.matchesPattern(pattern, signature))
        || (!plain.equals(signature) && matchesFinding(Signatures.computeId(plain), plain));
  }

  /** Throws {@link ConfigException} with the line if {@code file} is invalid. */
  public static List<KnownBug> readFile(Path file) {
    YamlValue root = YamlValue.parseDocument(file.toString(), ConfigReader.readText(file));
    Map<String, YamlValue> fields = root.getFields(FILE_KEYS);
    Optional.ofNullable(fields.get("version")).ifPresent(ConfigReader::checkVersion);
    List<KnownBug> bugs = new ArrayList<>();
    Set<String> titles = new HashSet<>();
    Set<String> patterns = new HashSet<>();
    for (YamlValue element : listElements(fields, "bugs")) {
      KnownBug bug = readEntry(element);
      if (!bug.title.isEmpty() && !titles.add(bug.title)) {
        throw element.createError("two entries have the title '" + bug.title + "'");
      }
      for (String pattern : bug.patterns) {
        if (!patterns.add(pattern)) {
          throw element.createError("the finding '" + pattern + "' is listed twice");
        }
      }
      bugs.add(bug);
    }
    return bugs;
  }

  private static KnownBug readEntry(YamlValue element) {
    Map<String, YamlValue> fields = element.getFields(ENTRY_KEYS);
    List<String> patterns = new ArrayList<>();
    for (YamlValue pattern : listElements(fields, "findings")) {
      if (pattern.isMapping()) {
        throw pattern.createError("a signature with a colon needs quotes");
      }
      patterns.add(pattern.getNonEmptyText());
    }
    if (patterns.isEmpty()) {
      throw element.createError("expected the key findings, with at least one id or signature");
    }
    return new KnownBug(
        readText(fields, "title"), readText(fields, "owner"), readText(fields, "ticket"), patterns);
  }

  private static List<YamlValue> listElements(Map<String, YamlValue> fields, String key) {
    return Optional.ofNullable(fields.get(key)).map(YamlValue::getElements).orElse(List.of());
  }

  private static String readText(Map<String, YamlValue> fields, String key) {
    return Optional.ofNullable(fields.get(key)).map(YamlValue::getNonEmptyText).orElse("");
  }
}
