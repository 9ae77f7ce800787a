package io.crashpoint.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.model.NodeCoverage;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.validation.CompletenessCheck;
import io.crashpoint.model.validation.OrderedValidator;
import io.crashpoint.report.terminal.ViolationText;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.trace.codec.TraceFormatException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a recorded or exported trace against the model. */
@Command(
    name = "validate",
    description = "Checks a recorded trace, which may have gaps, against the protocol model.",
    footer =
        "%nExit status: 0 pass, 1 violation, 2 bad usage or input, 3 inconclusive or error, 4 partial pass (no violation, but events may be missing).")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ValidateCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Parameters(
      paramLabel = "TRACE_DIR",
      description =
          "Holds manifest.json and a NODE.ndjson file for each node, or such a directory for each group.")
  private Path directory;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = specification.commandLine().getOut();
    try {
      List<Path> groups = GroupTraceDirectories.listGroups(directory);
      if (!groups.isEmpty()) {
        return validateGroups(groups, output);
      }
      Outcome outcome = validateTrace(directory);
      output.println(
          json
              ? formatJson(outcome.result(), outcome.ordered())
              : formatText(outcome.result(), outcome.ordered()));
      return ExitStatus.convertVerdict(outcome.result().verdict());
    } catch (TraceFormatException exception) {
      printError(output, exception.getMessage());
      throw new IllegalArgumentException(exception.getMessage(), exception);
    } catch (IOException | OutOfMemoryError failure) {
      printError(output, failure.toString());
      throw failure;
    }
  }

  private record Outcome(ValidationResult result, boolean ordered) {}

  private static Outcome validateTrace(Path traceDirectory) throws IOException {
    var reader = new TraceDirectoryReader(traceDirectory);
    var validator = new OrderedValidator(reader.getManifest());
    boolean hasSteps = reader.readByStep(validator, validator::skipSteps);
    ValidationResult result =
        hasSteps
            ? validator.finishTrace(reader::readByNode)
            : CompletenessCheck.refineVerdict(
                validator.finishWithoutOrder(reader::readByNode), reader);
    return new Outcome(result, hasSteps && !validator.mayLackEvents());
  }

  /** The verdict is the gravest among the groups. */
  private int validateGroups(List<Path> groups, PrintWriter output) throws IOException {
    ObjectNode reports = JsonNodeFactory.instance.objectNode();
    List<String> lines = new ArrayList<>();
    Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
    for (Path group : groups) {
      Outcome outcome = validateTrace(group);
      verdicts.add(outcome.result().verdict());
      reports.set(group.getFileName().toString(), formatJson(outcome.result(), outcome.ordered()));
      lines.add(
          group.getFileName() + ":\n" + formatText(outcome.result(), outcome.ordered()).indent(2));
    }
    Verdict verdict =
        Stream.of(Verdict.VIOLATION, Verdict.INCONCLUSIVE, Verdict.PARTIAL_PASS)
            .filter(verdicts::contains)
            .findFirst()
            .orElse(Verdict.PASS);
    output.println(
        json
            ? createJson(verdict).set("groups", reports).toString()
            : String.join("", lines)
                + ValueType.formatName(verdict)
                + ": "
                + groups.size()
                + " groups");
    return ExitStatus.convertVerdict(verdict);
  }

  private void printError(PrintWriter output, @Nullable String message) {
    if (json) {
      output.println(createJson(Verdict.ERROR).put("message", message));
    }
  }

  private static ObjectNode createJson(Verdict verdict) {
    return JsonNodeFactory.instance.objectNode().put("verdict", ValueType.formatName(verdict));
  }

  private static ObjectNode formatJson(ValidationResult result, boolean ordered) {
    ObjectNode root =
        createJson(result.verdict())
            .put("event_count", countEvents(result))
            .put("totally_ordered", ordered);
    ArrayNode violations = root.putArray("violations");
    for (Violation violation : result.violations()) {
      violations
          .addObject()
          .put("rule", violation.rule().getId())
          .put("cause", violation.cause())
          .put("node", NodeSet.formatNode(violation.node()))
          .put("incarnation", violation.incarnation())
          .put("sequence", violation.sequence())
          .put("data", ValueType.formatName(violation.data()))
          .put("voters", ValueType.formatName(violation.voters()))
          .put("message", violation.message());
    }
    ArrayNode reasons = root.putArray("undecided_reasons");
    result.undecidedReasons().forEach(reasons::add);
    ArrayNode missing = root.putArray("not_observed");
    listUnobserved(result, ordered).forEach(missing::add);
    ArrayNode unchecked = root.putArray("unchecked");
    listUnchecked(ordered).forEach(unchecked::add);
    ArrayNode nodes = root.putArray("nodes");
    for (NodeCoverage node : result.coverage()) {
      nodes
          .addObject()
          .put("node", NodeSet.formatNode(node.node()))
          .put("event_count", node.eventCount())
          .put("missing_event_count", node.missingEventCount())
          .put("lost_tail_count", node.lostTailCount())
          .put("restart_count", node.restartCount())
          .put("checked_recovery_count", node.recoveryCount());
    }
    return root;
  }

  private static String formatText(ValidationResult result, boolean ordered) {
    List<String> lines = new ArrayList<>();
    for (Violation violation : result.violations()) {
      lines.add(ViolationText.formatHeadline(violation).stripTrailing());
      lines.add(
          "  at incarnation "
              + violation.incarnation()
              + ", sequence "
              + violation.sequence()
              + "\n");
    }
    lines.addAll(listUnobserved(result, ordered));
    listUnchecked(ordered).forEach(check -> lines.add("unchecked: " + check));
    if (result.verdict() == Verdict.INCONCLUSIVE) {
      result.undecidedReasons().forEach(reason -> lines.add("undecided: " + reason));
    }
    lines.add(ValueType.formatName(result.verdict()) + ": " + countEvents(result) + " events");
    return String.join("\n", lines);
  }

  private static List<String> listUnobserved(ValidationResult result, boolean ordered) {
    List<String> lines = new ArrayList<>();
    result.coverage().forEach(node -> addUnobserved(lines, node));
    if (!ordered && result.verdict() != Verdict.PASS) {
      lines.add(
          "not observed: the events past the end of each file, which may hold a commit or a vote that a rule relied on");
    }
    return lines;
  }

  private static List<String> listUnchecked(boolean ordered) {
    return ordered
        ? List.of()
        : List.of(
            "stale-read between nodes, except along messages, since the trace has no order across nodes",
            "whether a commit or a reply preceded, in real time, the events of other nodes that permit it");
  }

  private static void addUnobserved(List<String> lines, NodeCoverage node) {
    List<String> parts = new ArrayList<>();
    if (node.eventCount() == 0) {
      parts.add("any event");
    }
    if (node.missingEventCount() > 0) {
      parts.add(
          node.missingEventCount()
              + " of "
              + (node.eventCount() + node.missingEventCount())
              + " events");
    }
    if (node.lostTailCount() > 0) {
      parts.add(
          "the end of "
              + node.lostTailCount()
              + " of "
              + (node.restartCount() + 1)
              + " incarnations");
    }
    if (node.recoveryCount() < node.restartCount()) {
      parts.add(
          "a recovery from the node's own disk after "
              + (node.restartCount() - node.recoveryCount())
              + " of "
              + node.restartCount()
              + " restarts");
    }
    if (!parts.isEmpty()) {
      lines.add(
          "not observed on " + NodeSet.formatNode(node.node()) + ": " + String.join("; ", parts));
    }
  }

  private static long countEvents(ValidationResult result) {
    return result.coverage().stream().mapToLong(NodeCoverage::eventCount).sum();
  }
}
