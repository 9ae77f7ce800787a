package io.crashpoint.cli;

import io.crashpoint.sandbox.EscapeScanner;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.PrintWriter;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Lists a target's possible escapes. It gives no verdict, because most of them never execute. */
@Command(
    name = "scan",
    description = "Lists a target's calls that could escape the simulation, each with its remedy.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ScanCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;
  @Mixin private TargetOptions targetOptions;

  @Override
  public Integer call() {
    SortedMap<String, SortedSet<String>> sitesByEscape =
        EscapeScanner.scanBundle(targetOptions.locateBundle(ConfigReader.createDefault()));
    PrintWriter output = specification.commandLine().getOut();
    sitesByEscape.forEach(
        (escape, sites) -> {
          output.println(escape);
          sites.forEach(site -> output.println("    at " + site));
        });
    output.println(
        "possible escapes: "
            + sitesByEscape.values().stream().mapToInt(Set::size).sum()
            + "; only one that a run executes is an error");
    return ExitStatus.PASS;
  }
}
