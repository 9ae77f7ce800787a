package io.crashpoint.model.linearizability;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.linearizability.Operation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinearizabilityCheckerTest {
  /** Each operation is KIND EXPECTED VALUE START END; "-" is absent, or no response. */
  @ParameterizedTest
  @CsvSource({
    "VIOLATION, WRITE - a 0 1; READ - - 2 3",
    "VIOLATION, WRITE - a 0 1; WRITE - b 2 3; READ - a 4 5",
    "VIOLATION, READ - a 0 1; WRITE - a 2 -",
    "VIOLATION, WRITE - a 0 9; READ - a 1 2; READ - - 3 4",
    "VIOLATION, WRITE - a 0 1; COMPARE_AND_SET a b 2 5; COMPARE_AND_SET a c 2 5",
    "VIOLATION, WRITE - a 0 1; MISMATCH a a 2 3",
    "VIOLATION, WRITE - a 0 1; WRITE - - 2 -; READ - - 3 4; WRITE - b 5 6; READ - - 7 8",
    "PASS, WRITE - a 0 -; WRITE - b 1 2; READ - b 3 4; READ - a 5 6",
    "PASS, WRITE - a 0 9; WRITE - b 0 9; READ - b 1 2; READ - a 3 4",
  })
  void judgesKnownHistories(Verdict expectedVerdict, String text) {
    List<Operation> history = new ArrayList<>();
    for (String operation : text.split("; ")) {
      String[] fields = operation.split(" ");
      Arrays.setAll(fields, index -> fields[index].equals("-") ? null : fields[index]);
      history.add(
          new Operation(
              Kind.valueOf(fields[0]),
              "key",
              fields[1],
              fields[2],
              Long.parseLong(fields[3]),
              fields[4] == null ? Operation.NO_RESPONSE : Long.parseLong(fields[4])));
    }
    assertThat(getVerdict(history)).isEqualTo(expectedVerdict);
  }

  @Test
  void emptyHistoryIsNoPass() {
    assertThat(getVerdict(List.of())).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void agreesWithEnumerationOfAllOrders() {
    Random random = new Random(1);
    int violationCount = 0;
    for (int iteration = 0; iteration < 30_000; iteration++) {
      List<Operation> history = createHistory(random, 2 + random.nextInt(7), 4, 20);
      int index = random.nextInt(history.size());
      Operation original = history.get(index);
      String otherValue = history.get(random.nextInt(history.size())).value();
      long shift = 10L * (random.nextInt(9) - 4);
      history.set(
          index,
          new Operation(
              original.kind(),
              "key",
              original.expected(),
              original.isWrite() ? original.value() : otherValue,
              original.startNanos() + shift,
              original.endNanos() + (original.hasResponse() ? shift : 0)));
      boolean linearizable = hasValidOrder(history, null);
      violationCount += linearizable ? 0 : 1;
      assertThat(getVerdict(history))
          .as("%s", history)
          .isEqualTo(linearizable ? Verdict.PASS : Verdict.VIOLATION);
    }
    assertThat(violationCount).isBetween(2000, 28_000);
  }

  @Test
  void findsOneStaleReadInLongHistory() {
    List<Operation> history = createHistory(new Random(2), 10_000, 12, 1);
    assertThat(getVerdict(history)).isEqualTo(Verdict.PASS);
    String oldValue =
        history.stream()
            .skip(5000)
            .map(Operation::value)
            .filter(Objects::nonNull)
            .findFirst()
            .get();
    Operation staleRead = new Operation(Kind.READ, "key", null, oldValue, 51_000, 51_010);
    history.add(staleRead);
    assertThat(getVerdict(history)).isEqualTo(Verdict.VIOLATION);
  }

  private static Verdict getVerdict(List<Operation> history) {
    return LinearizabilityChecker.checkHistory(history).verdict();
  }

  /** Runs a register sequentially, and widens each operation around its instant. */
  private static List<Operation> createHistory(
      Random random, int size, int concurrency, int unknownPercent) {
    List<Operation> history = new ArrayList<>();
    String current = null;
    for (int index = 0; index < size; index++) {
      Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
      String value = kind == Kind.WRITE && random.nextInt(3) == 0 ? null : "v" + index;
      boolean write = kind == Kind.WRITE || kind == Kind.COMPARE_AND_SET;
      boolean unknown = write && random.nextInt(100) < unknownPercent;
      history.add(
          new Operation(
              kind,
              "key",
              kind == Kind.COMPARE_AND_SET ? current : "other",
              write ? value : current,
              10L * index - random.nextInt(10 * concurrency),
              unknown ? Operation.NO_RESPONSE : 10L * index + random.nextInt(10 * concurrency)));
      current = write && (!unknown || random.nextBoolean()) ? value : current;
    }
    return history;
  }

  private static boolean hasValidOrder(List<Operation> remaining, String current) {
    if (remaining.stream().noneMatch(Operation::hasResponse)) {
      return true;
    }
    for (Operation next : remaining) {
      boolean legal =
          switch (next.kind()) {
            case WRITE -> true;
            case READ, MISMATCH -> Objects.equals(next.value(), current);
            case COMPARE_AND_SET -> Objects.equals(next.expected(), current);
          };
      List<Operation> others = remaining.stream().filter(other -> other != next).toList();
      if (legal
          && others.stream().noneMatch(other -> other.endNanos() < next.startNanos())
          && hasValidOrder(others, next.value())) {
        return true;
      }
    }
    return false;
  }
}
