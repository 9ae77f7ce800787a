package io.crashpoint.server.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.server.load.LoadStatistics.Outage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadStatisticsTest {
  @Test
  void reportsOutagesBeforeFirstAndAfterLastWrite() {
    assertThat(
            findOutages(new Operation(Operation.Kind.WRITE, "key", null, "value", 5, 300_000_005)))
        .containsExactly(new Outage(0, 300), new Outage(300, 1700));
    assertThat(findOutages()).containsExactly(new Outage(0, 2000));
  }

  private static List<Outage> findOutages(Operation... history) {
    return LoadStatistics.computeStatistics(List.of(history), 5, Duration.ofSeconds(2)).outages();
  }
}
