package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.scenario.distribution.Generator;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What the runs of one generator cost and found in one task.
 *
 * @param work the sum of their {@link RunFeedback#work}
 * @param keys the event sequences and symptoms that were new to the task
 */
public record GeneratorReport(Generator generator, long runCount, long work, long[] keys) {
  GeneratorReport mergeReport(GeneratorReport later) {
    return new GeneratorReport(
        generator,
        runCount + later.runCount,
        work + later.work,
        later.keys.length == 0
            ? keys
            : LongStream.concat(Arrays.stream(keys), Arrays.stream(later.keys)).toArray());
  }
}
