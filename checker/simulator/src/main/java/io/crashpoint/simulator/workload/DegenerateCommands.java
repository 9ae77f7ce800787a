package io.crashpoint.simulator.workload;

import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Digests;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Draws commands that a library may mistake for something else: for an entry of its own, for
 * unwritten space, or for a duplicate. One kind empties the state, whose snapshot then has zero
 * bytes.
 */
final class DegenerateCommands {
  private final RandomStream random;
  private final long percent;
  private final long maxBytes;
  private byte[] previous = new byte[0];

  DegenerateCommands(RunContext context) {
    random = context.createStepRandom("degenerate", 0);
    percent = context.getSetting(TrafficSettings.DEGENERATE_PERCENT);
    maxBytes = context.getSetting(TrafficSettings.VALUE_BYTES);
  }

  /** Returns null if the next command is an ordinary one. */
  byte @Nullable [] drawCommand() {
    if (!random.drawPercent(percent)) {
      return null;
    }
    previous =
        switch (random.nextInt(5)) {
          case 0 -> new byte[0];
          case 1 -> drawRepetition((byte) 0);
          case 2 -> drawRepetition((byte) -1);
          case 3 -> Digests.CLEAR_COMMAND.getBytes(StandardCharsets.US_ASCII);
          default -> previous;
        };
    return previous.clone();
  }

  private byte[] drawRepetition(byte value) {
    byte[] command = new byte[(int) random.drawBetween(1, maxBytes)];
    Arrays.fill(command, value);
    return command;
  }
}
