package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Digests;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeatureCountsTest {
  @Test
  void agreesWithAMapAfterEncodingAndSummation() {
    Random random = new Random(1);
    FeatureCounts counts = new FeatureCounts();
    Map<Long, Integer> expected = new HashMap<>();
    for (int index = 0; index < 20_000; index++) {
      long key =
          new Feature(Feature.Kind.STATE_KEY, Digests.combine(random.nextInt(3_000), 0)).toKey();
      int count = 1 + random.nextInt(20);
      counts.addCount(key, count);
      expected.merge(key, count, Integer::sum);
    }

    FeatureCounts doubled = FeatureCounts.decodeEntries(counts.encodeEntries()).computeSum(counts);

    assertThat(doubled.countKeys(Feature.Kind.STATE_KEY)).isEqualTo(expected.size());
    assertThat(doubled.getCount(0)).isZero();
    expected.forEach(
        (key, count) ->
            assertThat(doubled.getCount(key))
                .isEqualTo(Math.min(FeatureCounts.MAX_COUNT, 2 * count)));
  }
}
