package io.crashpoint.simulator.workload;

import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.StartedSteps;
import io.crashpoint.trace.Event;
import java.util.stream.LongStream;

/**
 * Draws the sizes of values. Most are uniform. Some repeat the size of a record that is already on
 * disk, and some make the next record, or the log file with it, end at or next to a boundary.
 *
 * <p>It reads no file format: a node's log is the file that it writes first after it has appended a
 * command, and the record overhead is how much longer that write is than the command.
 */
final class CommandSizes {
  private static final int RECENT_SIZE_COUNT = 16;
  private static final long MAX_OVERHEAD_BYTES = 256;

  private final RandomStream random;
  private final long maxValueBytes;
  private final long boundaryPercent;
  private final long[] boundaries;
  private final int[] recentSizes = new int[RECENT_SIZE_COUNT];

  /** For each node, the bytes of the commands that it has appended and not yet written. */
  private final long[] unwrittenBytes;

  private final long[] logEndOffsets;
  private long overheadBytes = MAX_OVERHEAD_BYTES;
  private int commandCount;
  private final boolean scripted;
  private final StartedSteps startedSteps;

  CommandSizes(RunContext context, RandomStream random) {
    this.random = random;
    startedSteps = context.startedSteps();
    scripted = context.scenario().script().stepCount() > 0;
    maxValueBytes = context.getSetting(TrafficSettings.VALUE_BYTES);
    boundaryPercent = context.getSetting(TrafficSettings.BOUNDARY_PERCENT);
    boundaries =
        boundaryPercent == 0
            ? new long[0]
            : LongStream.concat(
                    LongStream.of(512, 4096),
                    context.scenario().library().values().stream()
                        .filter(value -> value.matches("[1-9][0-9]{2,9}"))
                        .mapToLong(Long::parseLong))
                .toArray();
    unwrittenBytes = new long[context.scenario().settings().getNodeCount()];
    logEndOffsets = new long[unwrittenBytes.length];
  }

  void observeEvent(int node, Event event) {
    if (event instanceof Event.EntryAppended appended && appended.entry().commandHash() != 0) {
      // The high half of a command's hash is its length plus 1.
      unwrittenBytes[node] += (appended.entry().commandHash() >>> Integer.SIZE) - 1;
    } else if (event instanceof Event.StorageCalled call
        && unwrittenBytes[node] > 0
        && call.length() >= unwrittenBytes[node]
        && call.call().equals("WRITE")) {
      overheadBytes = Math.min(overheadBytes, call.length() - unwrittenBytes[node]);
      logEndOffsets[node] = call.offset() + call.length();
      unwrittenBytes[node] = 0;
    } else if (event instanceof Event.Started) {
      unwrittenBytes[node] = 0;
    }
  }

  /** Returns the size of a value for {@code node}, in a command with {@code headerBytes} more. */
  int drawValueBytes(int node, int headerBytes) {
    long valueBytes =
        random.drawPercent(boundaryPercent) ? drawCommandBytes(node) - headerBytes : 0;
    if (valueBytes < 1 || valueBytes > maxValueBytes) {
      valueBytes = random.drawBetween(1, maxValueBytes);
    }
    if (valueBytes > Settings.SMALL_VALUE_BYTES && !scripted) {
      valueBytes = chargeBudget(valueBytes);
    }
    recentSizes[commandCount++ % RECENT_SIZE_COUNT] = (int) valueBytes + headerBytes;
    return (int) valueBytes;
  }

  /**
   * Returns {@code valueBytes} or a small size. Once half of the budget is used, large values
   * become rarer as the rest shrinks, so that late steps still get some.
   */
  private long chargeBudget(long valueBytes) {
    long halfBytes = Settings.VALUE_BUDGET_BYTES / 2;
    long remainingBytes = Settings.VALUE_BUDGET_BYTES - startedSteps.getLargeValueBytes();
    if (remainingBytes < halfBytes && random.nextLong(halfBytes) >= remainingBytes) {
      return random.drawBetween(1, Settings.SMALL_VALUE_BYTES);
    }
    startedSteps.addLargeValueBytes(valueBytes);
    return valueBytes;
  }

  private long drawCommandBytes(int node) {
    int kind = random.nextInt(4);
    if (kind == 0) {
      return recentSizes[random.nextInt(RECENT_SIZE_COUNT)];
    }
    long boundary = boundaries[random.nextInt(boundaries.length)];
    long recordBytes = kind == 1 ? boundary : boundary - logEndOffsets[node] % boundary;
    long distance = random.drawPercent(80) ? random.drawBetween(-1, 1) : -random.nextInt(16);
    return recordBytes - overheadBytes + distance;
  }
}
