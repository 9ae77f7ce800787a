package io.crashpoint.simulator.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.application.Observation.Operation;
import io.crashpoint.simulator.application.Observation.StateReached;
import io.crashpoint.target.workload.StoreDigest;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayHistoryTest {
  /** The commands at indexes 2 and 6 change the store, and the one at index 4 does not. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | 400 | data  | 4 | 20 |
          4 | 400 | data  | 2 | 20 |
          2 | 999 | data  | 6 | 60 |
          4 | 999 | data  | 4 | 20 | the state at applied index 4 has digest
          6 | 600 | data  | 2 | 20 | the store "data" at applied index 6 has digest
          2 | 200 | data  | 6 | 20 | the store "data" at applied index 6 has digest
          2 | 200 | data  | 5 | 20 | has applied index 5, at which no command was applied
          2 | 200 | other | 2 | 20 | the store "other" is absent
          """)
  void comparesEachStoreAtItsOwnIndex(
      long index,
      long digest,
      String name,
      long storeIndex,
      long storeDigest,
      String expectedText) {
    ReplayHistory history = new ReplayHistory();
    history.addState(createState(2, 200, "data", new StoreDigest(2, 20)));
    history.addState(createState(4, 400, "data", new StoreDigest(2, 20)));
    history.addState(createState(6, 600, "data", new StoreDigest(6, 60)));

    String difference =
        history.describeDifference(
            createState(index, digest, name, new StoreDigest(storeIndex, storeDigest)));

    if (expectedText == null) {
      assertThat(difference).isNull();
    } else {
      assertThat(difference).contains(expectedText);
    }
  }

  private static StateReached createState(long index, long digest, String name, StoreDigest store) {
    return new StateReached(
        Operation.OPEN, index, index, digest, new TreeMap<>(Map.of(name, store)), null);
  }
}
