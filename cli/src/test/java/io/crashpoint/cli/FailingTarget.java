package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Configuration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The Raft target, except in a JVM with the system property crashpoint.failureLog that names an
 * existing file. There each run exits, hangs or exhausts memory, in turn. The file is the worker's
 * log, which has a line for each failure, because a target may write no real file.
 */
public final class FailingTarget extends ForwardingTarget {
  public FailingTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    Path log = Path.of(System.getProperty("crashpoint.failureLog", "no-such-file"));
    if (Files.exists(log)) {
      String failure =
          List.of("exit", "memory", "hang")
              .get(
                  Math.min(
                          (int)
                              Files.readAllLines(log).stream()
                                  .filter(line -> line.contains("the executor JVM"))
                                  .count(),
                          3)
                      % 3);

      List<byte[]> garbage = new ArrayList<>();
      while (true) {
        switch (failure) {
          case "exit" -> Runtime.getRuntime().halt(42);
          case "memory" -> garbage.add(new byte[1 << 27]);
          // The sandbox intercepts a wait, but not a loop in the JDK.
          default ->
              garbage.add(
                  java.math.BigInteger.ONE.shiftLeft(100_000).nextProbablePrime().toByteArray());
        }
      }
    }
    super.formatNode(environment, initialConfiguration);
  }
}
