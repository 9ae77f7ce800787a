package io.crashpoint.server;

import io.crashpoint.launcher.LauncherProcess;
import io.crashpoint.launcher.StandardOutput;
import java.io.IOException;
import java.nio.file.FileSystemException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code crashpoint server} and {@code crashpoint cluster}. */
@Command(
    name = "crashpoint",
    version = "crashpoint 0.6.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {ServerCommand.class, Main.ClusterCommands.class})
public final class Main {
  static final int VIOLATION_STATUS = 1;
  static final int BAD_INPUT_STATUS = 2;
  static final int ERROR_STATUS = 3;

  @Command(
      name = "cluster",
      description = "Creates, runs, backs up and tests a cluster of the key-value service.",
      subcommands = {
        ClusterUpCommand.class,
        ClusterInitCommand.class,
        ClusterBackupCommand.class,
        ClusterExportCommand.class,
        ClusterAdoptCommand.class,
        ClusterLoadCommand.class
      })
  static final class ClusterCommands {}

  private Main() {}

  public static void main(String[] arguments) {
    int status = ERROR_STATUS;
    try {
      LauncherProcess.exitWithLauncher();
      status = createCommandLine().execute(arguments);
    } catch (Error error) {
      LoggerFactory.getLogger(Main.class).error("crashpoint failed", error);
    }
    System.exit(LauncherProcess.encodeStatus(status));
  }

  /** The message of a {@link FileSystemException} is only a path, and its class is the cause. */
  static String describeFailure(IOException failure) {
    return failure instanceof FileSystemException
        ? failure.toString()
        : String.valueOf(failure.getMessage());
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExecutionStrategy(
            parseResult -> {
              Integer helpStatus = CommandLine.executeHelpRequest(parseResult);
              return helpStatus == null
                  ? new CommandLine.RunLast().execute(parseResult)
                  : StandardOutput.checkWrites(helpStatus);
            })
        .setExecutionExceptionHandler(
            (exception, commandLine, parseResult) -> {
              boolean badInput = exception instanceof IllegalArgumentException;
              boolean described = badInput || exception instanceof IllegalStateException;
              commandLine
                  .getErr()
                  .println("error: " + (described ? exception.getMessage() : exception));
              return badInput ? BAD_INPUT_STATUS : ERROR_STATUS;
            });
  }
}
