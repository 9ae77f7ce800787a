package io.crashpoint.model;

import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** Counts work as allocated bytes, which do not depend on the speed or load of the machine. */
class ValidationWorkTest {
  private static long countAllocatedBytes(int requestCount) {
    Script script = createCluster();
    for (int term = 2; term < 2 + requestCount; term++) {
      script.storeVote(C, term, C).requestVote(C, B);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    assertOrdered(script, PASS);
    assertThat(script.validateByNode(script.records).verdict()).isEqualTo(Verdict.PARTIAL_PASS);
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }

  /** For 8 times the requests, linear work grows 8 times, and quadratic work 64 times. */
  @Test
  void allocatesLinearlyInIgnoredVoteRequests() {
    // The first validation also allocates for class loading.
    countAllocatedBytes(1);
    long baselineBytes = countAllocatedBytes(1000);
    assertThat(countAllocatedBytes(8000)).isBetween(baselineBytes + 1, 24 * baselineBytes);
  }
}
