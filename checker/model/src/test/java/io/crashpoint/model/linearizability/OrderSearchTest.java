package io.crashpoint.model.linearizability;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderSearchTest {
  /** Adds {@code amount} to a counter, or with an amount of 0 reads {@code sum}. */
  private record CounterOperation(int amount, int sum, long startNanos, long endNanos)
      implements TimedOperation {}

  private static final CounterOperation READ_OF_FOUR = new CounterOperation(0, 4, 4, 5);
  private static final CounterOperation ADDITION_OF_ONE = new CounterOperation(1, 0, 0, 1);
  private static final CounterOperation UNKNOWN_ADDITION =
      new CounterOperation(3, 0, 2, TimedOperation.NO_RESPONSE);

  @Test
  void readNeedsTheAdditionWithUnknownOutcome() {
    assertThat(checkCounter(100, ADDITION_OF_ONE, UNKNOWN_ADDITION, READ_OF_FOUR).verdict())
        .isEqualTo(Verdict.PASS);
    assertThat(checkCounter(100, ADDITION_OF_ONE, READ_OF_FOUR))
        .isEqualTo(new SearchResult<>(Verdict.VIOLATION, READ_OF_FOUR));
  }

  @Test
  void exhaustedBudgetIsInconclusive() {
    assertThat(checkCounter(1, ADDITION_OF_ONE, UNKNOWN_ADDITION, READ_OF_FOUR).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  private static SearchResult<CounterOperation> checkCounter(
      int maxPrefixCount, CounterOperation... history) {
    return new OrderSearch<CounterOperation, Integer>(List.of(history)) {
      @Override
      protected boolean isMatchingRead(CounterOperation operation, Integer sum) {
        return operation.amount() == 0 && operation.sum() == sum;
      }

      @Override
      protected Integer applyWrite(CounterOperation operation, Integer sum) {
        return operation.amount() == 0 ? null : sum + operation.amount();
      }
    }.findOrder(0, maxPrefixCount);
  }
}
