package io.crashpoint.report;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats replay commands that can be pasted into a POSIX shell.
 *
 * @param program the launcher, as the user called it
 * @param configFile the campaign's file, which a seed needs; null for the default campaign
 * @param targetArguments the --target and --library arguments
 * @param systemProperties those that the user set for the library
 */
public record ReplayCommands(
    String program,
    @Nullable Path configFile,
    List<String> targetArguments,
    SortedMap<String, String> systemProperties) {
  public ReplayCommands(String program, @Nullable Path configFile, List<String> targetArguments) {
    this(program, configFile, targetArguments, new TreeMap<>());
  }

  public ReplayCommands withTargetArguments(List<String> otherArguments) {
    return new ReplayCommands(program, configFile, otherArguments, systemProperties);
  }

  public String formatFileCommand(Path file) {
    return formatCommand(file.toString().startsWith("-") ? "./" + file : file.toString());
  }

  public String formatSeedCommand(String seed) {
    return configFile == null
        ? formatCommand(seed)
        : formatCommand(seed, "--config", configFile.toString());
  }

  /** Returns the command that explains the finding file of {@code replayCommand}. */
  public static String formatExplainCommand(String replayCommand) {
    // The environment and the program may contain the word too, within quotes.
    return replayCommand.replaceFirst("^((?:\\\\'|[^'\\\\]|'[^']*')*?) replay ", "$1 explain ");
  }

  private String formatCommand(String... arguments) {
    return formatEnvironment()
        + Stream.of(List.of(program, "replay"), List.of(arguments), targetArguments)
            .flatMap(List::stream)
            .map(ReplayCommands::quoteArgument)
            .collect(Collectors.joining(" "));
  }

  /** Unlike JAVA_OPTS, this variable allows a quoted value with spaces. */
  private String formatEnvironment() {
    String options =
        systemProperties.entrySet().stream()
            .map(
                entry ->
                    "-D"
                        + entry.getKey()
                        + "=\""
                        + entry.getValue().replace("\"", "\"'\"'\"")
                        + "\"")
            .collect(Collectors.joining(" "));
    return options.isEmpty() ? "" : "JAVA_TOOL_OPTIONS=" + quoteArgument(options) + " ";
  }

  private static String quoteArgument(String argument) {
    return argument.matches("[A-Za-z0-9_./:,+-]+")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
