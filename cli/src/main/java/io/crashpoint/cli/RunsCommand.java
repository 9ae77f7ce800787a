package io.crashpoint.cli;

import io.crashpoint.campaign.remote.FleetTaskRunner;
import io.crashpoint.fleet.client.FleetHost;
import io.crashpoint.launcher.StandardOutput;
import io.crashpoint.task.StoredTask;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists the runs of one task of a fleet, by executing it again. */
@Command(
    name = "runs",
    description = "Repeats one task of a campaign here, and prints its runs as runs.ndjson would.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RunsCommand implements Callable<Integer> {
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec specification;
  @Mixin private CoordinatorOptions coordinators;

  @Parameters(index = "0", paramLabel = "ID", description = "The campaign.")
  private String campaignId;

  @Parameters(index = "1", paramLabel = "TASK", description = "The id of the task.")
  private long taskId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Consumer<String> log = System.err::println;
    try (FleetHost host = new FleetHost(coordinators.createClient(), CONTACT_TIMEOUT, log)) {
      StoredTask task = host.readTask(campaignId, taskId);
      try (FleetTaskRunner runner = new FleetTaskRunner(task.specification(), host)) {
        return StandardOutput.checkWrites(
            ExitStatus.convertVerdict(
                runner.repeatTask(task, specification.commandLine().getOut()::println)));
      }
    }
  }
}
