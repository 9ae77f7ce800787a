package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.JsonSchema;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Parameter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reference tables and the schema are generated; -Dcrashpoint.update=true rewrites them. */
class ConfigReferenceTest {
  private static final Path ROOT = Path.of(System.getProperty("crashpoint.root"));

  @Test
  void referenceTablesAreCurrent() throws IOException {
    Path file = ROOT.resolve("docs/configuration.md");
    String text = Files.readString(file);
    text =
        replaceTable(
            text,
            "options",
            "Key | Default | Meaning",
            Option.listOptions().stream()
                .map(
                    option ->
                        List.of(
                            quoteCode(option.getKey()),
                            option.getDefaultText(),
                            option.getDescription() + describeChoices(option.getType()))));
    text =
        replaceTable(
            text,
            "settings",
            "Key | Scripted | Generated | Meaning",
            Settings.listSettings().stream()
                .sorted(Comparator.comparing(ConfigReferenceTest::getSection))
                .map(
                    setting ->
                        List.of(
                            quoteCode(setting.getKey()),
                            formatDefaults(setting, Setting.Defaults.SIMPLEST),
                            formatDefaults(setting, Setting.Defaults.GENERATED),
                            setting.getDescription() + describeChoices(setting.getType()))));
    text =
        replaceTable(
            text,
            "steps",
            "Step | Parameters | Meaning",
            Arrays.stream(Action.values())
                .map(
                    action ->
                        List.of(
                            quoteCode(action.getKey()),
                            action.getParameters().stream()
                                .map(ConfigReferenceTest::formatParameter)
                                .collect(Collectors.joining(", ")),
                            action.getDescription())));
    text =
        replaceTable(
            text,
            "parameters",
            "Parameter | Values",
            Arrays.stream(Action.values())
                .flatMap(action -> action.getParameters().stream())
                .distinct()
                .filter(parameter -> !listChoices(parameter.type()).isEmpty())
                .map(
                    parameter ->
                        List.of(quoteCode(parameter.key()), listChoices(parameter.type()))));
    text =
        replaceSection(
            text,
            "situations",
            Arrays.stream(CoverageGoal.values())
                .map(goal -> quoteCode(ValueType.formatName(goal)))
                .collect(Collectors.joining(", ")));
    assertCurrent(file, text);
    assertThat(text).contains(PolicyReader.KEYS);
  }

  @Test
  void schemaIsCurrent() throws IOException {
    assertCurrent(ROOT.resolve("docs/config.schema.json"), ConfigSchema.formatSchema());
  }

  @ParameterizedTest
  @ValueSource(strings = {"retained-voter", "nightly", "nightly-raft", "merge-check", "full-size"})
  void schemaAndReaderAcceptExample(String name) throws IOException {
    Path file = ROOT.resolve("examples/" + name + ".yaml");
    assertThat(ConfigReader.read(file).profiles()).isNotEmpty();
    assertThat(listSchemaErrors(Files.readString(file))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run: 5",
        "cluster: {voters: 10}",
        "profiles: [{name: a, runs: 5}]",
        "steps: [{write: {cuont: 1}}]",
        "disk: {model: [linux, ntfs]}",
        "require: {situations: [flood]}",
        "muted: [{id: a, reason: b}]"
      })
  void schemaAndReaderRejectMistake(String text) throws IOException {
    assertThatThrownBy(() -> ConfigReader.parse("test.yaml", text))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("test.yaml:1: ");
    assertThat(listSchemaErrors(text)).isNotEmpty();
  }

  @Test
  void readerAcceptsEveryScriptOfTheManual() throws IOException {
    List<String> scripts = new ArrayList<>();
    try (DirectoryStream<Path> pages = Files.newDirectoryStream(ROOT.resolve("docs"), "*.md")) {
      for (Path page : pages) {
        Pattern.compile("```yaml\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(page))
            .results()
            .map(match -> match.group(1))
            .filter(text -> text.contains("steps:") || text.contains("profiles:"))
            .forEach(scripts::add);
      }
    }
    assertThat(scripts).isNotEmpty().allSatisfy(text -> ConfigReader.parse("manual.yaml", text));
  }

  private static Set<?> listSchemaErrors(String yaml) throws IOException {
    JsonSchema schema =
        JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
            .getSchema(ConfigSchema.formatSchema());
    // SnakeYAML resolves the aliases, which the validator's own YAML reader does not.
    Object document = new org.yaml.snakeyaml.Yaml().load(yaml);
    return schema.validate(new ObjectMapper().writeValueAsString(document), InputFormat.JSON);
  }

  private static <T> String formatParameter(Parameter<T> parameter) {
    String defaultText = parameter.type().format(parameter.defaultValue());
    return quoteCode(parameter.key() + (defaultText.isEmpty() ? "" : "=" + defaultText));
  }

  /** Returns the part of the key before its dot, or "" for a key at the top level. */
  private static String getSection(Setting<?> setting) {
    return setting.getKey().substring(0, setting.getKey().indexOf('.') + 1);
  }

  private static <T> String formatDefaults(Setting<T> setting, Setting.Defaults kind) {
    return setting.getDefaultChoices(kind).stream()
        .map(setting.getType()::format)
        .distinct()
        .collect(Collectors.joining(", "));
  }

  private static String describeChoices(ValueType<?> type) {
    String choices = listChoices(type);
    return choices.isEmpty() ? "" : " One of " + choices + ".";
  }

  /** Returns "" unless {@code type} is an enumeration. The schema describes the other types. */
  private static String listChoices(ValueType<?> type) {
    return type instanceof ValueType.Names<?> names && !type.equals(ValueType.BOOLEAN)
        ? String.join(", ", names.names())
        : "";
  }

  private static String quoteCode(String text) {
    return "`" + text + "`";
  }

  private static String replaceTable(
      String text, String name, String header, Stream<List<String>> rows) {
    return replaceSection(
        text,
        name,
        "| "
            + header
            + " |\n|"
            + header.replaceAll("[^|]+", "---")
            + "|\n"
            + rows.map(row -> "| " + String.join(" | ", row) + " |")
                .collect(Collectors.joining("\n")));
  }

  private static String replaceSection(String text, String name, String content) {
    String marker = "<!-- generated: " + name + " -->\n";
    assertThat(text).contains(marker);
    int start = text.indexOf(marker) + marker.length();
    return text.substring(0, start)
        + "\n"
        + content
        + "\n\n"
        + text.substring(text.indexOf("<!-- end -->", start));
  }

  private static void assertCurrent(Path file, String expected) throws IOException {
    if (Boolean.getBoolean("crashpoint.update")) {
      Files.writeString(file, expected);
    }
    assertThat(file)
        .as("run this test with -Dcrashpoint.update=true to regenerate the file")
        .hasContent(expected);
  }
}
