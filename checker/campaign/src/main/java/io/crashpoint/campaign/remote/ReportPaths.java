package io.crashpoint.campaign.remote;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.report.ReplayCommands;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replaces the submitter's output directory in a fleet's reports by that of this client.
 *
 * @param fileNames the campaign's files, relative to the output directory
 */
record ReportPaths(Path submittedFindings, Path downloadedFindings, Collection<String> fileNames) {
  String rewriteTerminalReport(String text) {
    return replaceCommands(text, UnaryOperator.identity())
        .replace(
            submittedFindings.resolveSibling(OutputDirectory.HTML).toString(),
            downloadedFindings.resolveSibling(OutputDirectory.HTML).toString());
  }

  /** The other files have only paths that are relative to the output directory. */
  byte[] rewriteFile(String name, byte[] content) {
    if (!name.equals(OutputDirectory.SUMMARY) && !name.endsWith(".xml")) {
      return content;
    }
    String text = new String(content, StandardCharsets.UTF_8);
    if (name.endsWith(".json")) {
      text = replaceCommands(text, ReportPaths::escapeJson);
      text = replaceFindingPaths(text, file -> "\"config\" : \"" + escapeJson(file.toString()));
    } else {
      text = replaceCommands(text, ReportPaths::escapeXml);
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private String replaceCommands(String text, UnaryOperator<String> escaper) {
    return replaceFindingPaths(
        replaceFindingPaths(text, file -> escaper.apply(formatReplayArguments(file))),
        file -> escaper.apply(ReplayCommands.formatExplainCommand(formatReplayArguments(file))));
  }

  /** {@code formatter} neither quotes nor escapes an id, so one pass finds the files of all ids. */
  private String replaceFindingPaths(String text, Function<Path, String> formatter) {
    String sample = formatter.apply(submittedFindings.resolve("ID.yaml"));
    int idIndex = sample.lastIndexOf("ID.yaml");
    return Pattern.compile(
            Pattern.quote(sample.substring(0, idIndex))
                + "([\\w-]+\\.yaml)"
                + Pattern.quote(sample.substring(idIndex + "ID.yaml".length())))
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    fileNames.contains(submittedFindings.getFileName() + "/" + match.group(1))
                        ? formatter.apply(downloadedFindings.resolve(match.group(1)))
                        : match.group()));
  }

  /** Returns the part of a replay command between the program and the target's arguments. */
  private static String formatReplayArguments(Path file) {
    String program = "crashpoint";
    return new ReplayCommands(program, null, List.of())
        .formatFileCommand(file)
        .substring(program.length());
  }

  private static String escapeJson(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }

  private static String escapeXml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
