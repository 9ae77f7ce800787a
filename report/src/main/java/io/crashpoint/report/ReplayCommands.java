package io.crashpoint.report;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats replay commands that can be pasted into a POSIX shell.
 *
 * @param program the launcher, as the user called it
 * @param configFile the campaign's file, which a seed needs; null for the default campaign
 * @param targetArguments the --target and --library arguments
 */
public record ReplayCommands(
    String program, @Nullable Path configFile, List<String> targetArguments) {
  public String formatFileCommand(Path file) {
    return formatCommand(file.toString().startsWith("-") ? "./" + file : file.toString());
  }

  public String formatSeedCommand(String seed) {
    return configFile == null
        ? formatCommand(seed)
        : formatCommand(seed, "--config", configFile.toString());
  }

  private String formatCommand(String... arguments) {
    return Stream.of(List.of(program, "replay"), List.of(arguments), targetArguments)
        .flatMap(List::stream)
        .map(ReplayCommands::quoteArgument)
        .collect(Collectors.joining(" "));
  }

  private static String quoteArgument(String argument) {
    return argument.matches("[A-Za-z0-9_./:,+-]+")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
