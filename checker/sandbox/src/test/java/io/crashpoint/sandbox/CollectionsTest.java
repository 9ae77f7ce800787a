package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.fixture.CollectionLibrary;
import io.crashpoint.sandbox.fixture.MonitorLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares collections in the sandbox with those of the running JDK. */
class CollectionsTest {
  private static final Map<ThreadMode, LoadedTarget> TARGETS = new EnumMap<>(ThreadMode.class);

  @BeforeAll
  static void loadTargets(@TempDir Path home) throws Exception {
    for (ThreadMode mode : List.of(ThreadMode.NONE, ThreadMode.SIMULATED)) {
      TARGETS.put(
          mode, LoadedTarget.load(FixtureBundle.createBundle(home.resolve(mode.name()), mode)));
    }
  }

  @AfterAll
  static void closeTargets() {
    TARGETS.values().forEach(LoadedTarget::close);
  }

  /**
   * Returns the result of {@code method}, which must not depend on the loader or the thread mode.
   */
  private static Object callMethod(long seed, String method, Object... arguments) {
    List<Object> results =
        TARGETS.values().stream()
            .map(
                target ->
                    new FixtureNode(seed)
                        .callMethod(target, "CollectionLibrary." + method, arguments))
            .toList();
    assertThat(results.get(0)).isEqualTo(results.get(1));
    return results.get(0);
  }

  @Test
  void iteratesInTheOrderOfTheJdk() throws Exception {
    for (long seed = 0; seed < 40; seed++) {
      assertThat(callMethod(seed, "listSpecifiedOrders", seed))
          .isEqualTo(CollectionLibrary.listSpecifiedOrders(seed));
    }
  }

  @Test
  void collectionsHaveTheClassesOfTheJdk() {
    assertThat(callMethod(1, "listClasses")).isEqualTo(CollectionLibrary.listClasses());
    assertThat(callMethod(1, "keepsClassOfSubclass")).isEqualTo(true);
  }

  @Test
  void treatsNullAndDuplicatesAsTheJdkDoes() {
    assertThat(List.<Object>copyOf((List<?>) callMethod(1, "listEdgeCases")))
        .containsExactlyElementsOf(CollectionLibrary.listEdgeCases());
  }

  @Test
  void someSeedGivesImmutableCollectionsTheOrderOfThisJvm() {
    Set<String> orders = new TreeSet<>();
    for (long seed = 0; seed < 200; seed++) {
      orders.addAll(List.of(((String) callMethod(seed, "listImmutableOrder")).split(" ")));
    }

    assertThat(orders)
        .hasSize(2 * 5 + 2 * 4)
        .contains(CollectionLibrary.listImmutableOrder().split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"enum", "class", "object", "array", "lambda", "library"})
  void drawsIdentityHashCodesFromTheSeed(String kind) {
    List<?> first = (List<?>) callMethod(1, "listIdentityOrders", kind);
    List<?> second = (List<?>) callMethod(2, "listIdentityOrders", kind);

    assertThat(callMethod(1, "listIdentityOrders", kind)).isEqualTo(first);
    for (int index = 0; index < first.size(); index++) {
      assertThat((List<?>) first.get(index))
          .as("collection %d", index)
          .hasSize(7)
          .isNotEqualTo(second.get(index));
    }
  }

  @Test
  void hashesAnEnumConstantInsideAKeyByItsName() {
    Map<Object, Integer> byName = new HashMap<>();
    Map<Object, Integer> byContainer = new HashMap<>();
    for (TimeUnit unit : TimeUnit.values()) {
      byName.merge(unit.name(), unit.ordinal(), Integer::sum);
      byContainer.merge(
          Map.entry(List.of(unit.name()), Set.copyOf(List.of(unit.name(), "DAYS"))),
          unit.ordinal(),
          Integer::sum);
    }

    assertThat(((List<?>) callMethod(1, "listIdentityOrders", "record")).get(0))
        .isEqualTo(List.copyOf(byName.values()));
    assertThat(((List<?>) callMethod(1, "listIdentityOrders", "container")).get(0))
        .isEqualTo(List.copyOf(byContainer.values()));
  }

  @Test
  void monitorOfAJdkObjectExcludesItsOwnMethods() throws Exception {
    assertThat(
            new FixtureNode(1)
                .callMethod(TARGETS.get(ThreadMode.SIMULATED), "MonitorLibrary.listCallerStates"))
        .isEqualTo(MonitorLibrary.listCallerStates());
  }
}
