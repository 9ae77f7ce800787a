package io.crashpoint.server;

import io.crashpoint.launcher.ProcessSupervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crashpoint server}: one node. */
@Command(name = "server", description = "Runs one node of the key-value service.")
final class ServerCommand implements Callable<Integer> {
  @Mixin private DataOption data = new DataOption();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "NAME",
      description = "The node's name in cluster.json.")
  private String nodeName = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The interface to bind. Default: the node's host in cluster.json.")
  private @Nullable String listenHost;

  @Option(
      names = "--trace-output",
      paramLabel = "DIR",
      description = "The trace directory. Default: trace/ under --data.")
  private @Nullable Path traceDirectory;

  @Override
  public Integer call() throws IOException {
    ProcessSupervisor.exitWithSupervisor();
    Throwable cause =
        new NodeProcess(data.getDirectory(), nodeName, listenHost, traceDirectory).runNode();
    LoggerFactory.getLogger(ServerCommand.class).error("the node stopped", cause);
    return Main.ERROR_STATUS;
  }
}
