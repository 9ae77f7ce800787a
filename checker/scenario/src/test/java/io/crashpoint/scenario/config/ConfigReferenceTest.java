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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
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
            "Key | Values | Default | Meaning",
            Option.listOptions().stream()
                .map(
                    option ->
                        List.of(
                            quoteCode(option.getKey()),
                            describeType(option.getType()),
                            option.getDefaultText(),
                            option.getDescription())));
    text =
        replaceTable(
            text,
            "settings",
            "Key | Values | Scripted | Generated | Meaning",
            Settings.listSettings().stream()
                .map(
                    setting ->
                        List.of(
                            quoteCode(setting.getKey()),
                            describeType(setting.getType()),
                            formatDefaults(setting, Setting.Defaults.SIMPLEST),
                            formatDefaults(setting, Setting.Defaults.GENERATED),
                            setting.getDescription())));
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
                                .map(parameter -> quoteCode(parameter.key()))
                                .collect(Collectors.joining(", ")),
                            action.getDescription())));
    text =
        replaceTable(
            text,
            "parameters",
            "Parameter | Values | Default",
            Arrays.stream(Action.values())
                .flatMap(action -> action.getParameters().stream())
                .distinct()
                .map(
                    parameter ->
                        List.of(
                            quoteCode(parameter.key()),
                            describeType(parameter.type()),
                            formatDefault(parameter))));
    text =
        replaceSection(
            text,
            "situations",
            Arrays.stream(Situation.values())
                .map(situation -> quoteCode(ValueType.formatName(situation)))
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

  private static Set<?> listSchemaErrors(String yaml) throws IOException {
    JsonSchema schema =
        JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
            .getSchema(ConfigSchema.formatSchema());
    // SnakeYAML resolves the aliases, which the validator's own YAML reader does not.
    Object document = new org.yaml.snakeyaml.Yaml().load(yaml);
    return schema.validate(new ObjectMapper().writeValueAsString(document), InputFormat.JSON);
  }

  private static <T> String formatDefault(Parameter<T> parameter) {
    return parameter.type().format(parameter.defaultValue());
  }

  private static <T> String formatDefaults(Setting<T> setting, Setting.Defaults kind) {
    return setting.getDefaultChoices(kind).stream()
        .map(setting.getType()::format)
        .distinct()
        .collect(Collectors.joining(", "));
  }

  /** Omits the words that the bounds or the choices imply. */
  private static String describeType(ValueType<?> type) {
    return type.describe()
        .replace("one of false, true", "boolean")
        .replaceFirst("^a(n integer)? percentage from (\\d+) to (\\d+)$", "$2-$3%")
        .replaceFirst("^(?:an integer|a duration) from (\\S+) to (\\S+)$", "$1-$2")
        .replaceFirst("^a size from (\\S+) to (\\S+)$", "size, $1-$2")
        .replaceFirst("^one of ", "");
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
