package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.Feature;
import io.crashpoint.trace.Digests;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CoverageLimitTest {
  private final CoverageMap coverage = new CoverageMap();
  private final CoverageLimit limit = new CoverageLimit(coverage, 100);

  private static long createKey(Feature.Kind kind, long index) {
    return new Feature(kind, Digests.combine(1, index)).toKey();
  }

  @Test
  void keepsFirstSignaturesAndEveryFinding() {
    for (Feature.Kind kind : List.of(Feature.Kind.SIGNATURE, Feature.Kind.FINDING)) {
      LongStream.range(0, 200).forEach(index -> limit.addKey(0, createKey(kind, index)));
    }

    assertThat(coverage.isKnown(createKey(Feature.Kind.SIGNATURE, 99), 0)).isTrue();
    assertThat(coverage.isKnown(createKey(Feature.Kind.SIGNATURE, 100), 0)).isFalse();
    assertThat(coverage.isKnown(createKey(Feature.Kind.FINDING, 199), 0)).isTrue();
  }

  @Test
  void countsAndSamplesEachStateOnceBeyondLimit() {
    long stateCount = 0;
    long[] newCounts = new long[2];
    for (int pass = 0; pass < 2; pass++) {
      for (long index = 0; index < 2_000_000; index++) {
        long key = createKey(Feature.Kind.SIGNATURE, index);
        CoverageLimit.Admission admission = limit.addKey(pass, key);
        stateCount += limit.countStates(key, admission);
        newCounts[pass] += admission.isNew() ? 1 : 0;
      }
    }

    assertThat(stateCount).isBetween(1_994_000L, 2_006_000L);
    assertThat(newCounts[0]).isGreaterThan(1_000_000);
    assertThat(newCounts[1]).isZero();
  }
}
