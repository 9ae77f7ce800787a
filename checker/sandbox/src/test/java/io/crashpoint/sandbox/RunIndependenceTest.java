package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.sandbox.threads.PreemptionPolicy;
import io.crashpoint.sandbox.threads.ScheduledThread;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run must depend neither on the earlier runs of its JVM nor on the engine of its threads. */
class RunIndependenceTest {
  private final List<Object> observations = new ArrayList<>();

  @TempDir Path home;

  @Test
  void listedPropertiesDoNotDependOnTheJvm() throws Exception {
    try (LoadedTarget target = loadTarget()) {
      List<?> before =
          (List<?>) new FixtureNode(1).callMethod(target, "GlobalStateLibrary.listPropertyNames");
      System.setProperty("sun.fixture", "set");
      System.setProperty("jnidispatch.fixture", "set");

      try (LoadedTarget laterTarget = loadTarget()) {
        for (LoadedTarget checked : List.of(target, laterTarget)) {
          assertThat(new FixtureNode(1).callMethod(checked, "GlobalStateLibrary.listPropertyNames"))
              .isEqualTo(List.of(before.get(0), "set"));
        }
      }
    } finally {
      System.clearProperty("sun.fixture");
      System.clearProperty("jnidispatch.fixture");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get",
        "getOrDefault",
        "containsKey",
        "remove",
        "putIfAbsent",
        "clear",
        "serialize"
      })
  void unlistedPropertyBehavesAsAnEntryOfTheMap(String operation) throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(
              new FixtureNode(1)
                  .callMethod(target, "GlobalStateLibrary.checkUnlistedProperty", operation))
          .isEqualTo(true);
    }
  }

  /** Each result should be true: see journal/bugs/updates-ignore-unlisted-properties.md. */
  @ParameterizedTest
  @ValueSource(strings = {"replace", "merge", "compute", "computeIfAbsent", "computeIfPresent"})
  void updateIgnoresAnUnlistedPropertyBecauseOfOpenBug(String operation) throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(
              new FixtureNode(1)
                  .callMethod(target, "GlobalStateLibrary.checkUnlistedProperty", operation))
          .isEqualTo(false);
    }
  }

  @Test
  void threadSuspendedInForEachOfThePropertiesHoldsNoRealMonitor() throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(
              new FixtureNode(1).callMethod(target, "GlobalStateLibrary.setPropertyDuringForEach"))
          .isEqualTo("7");
    }
  }

  @Test
  void unrelatedPropertyAddsNoPreemptionPoint() throws Throwable {
    try (LoadedTarget target = loadTarget()) {
      assertThat(createObservedNode().callMethod(target, "GlobalStateLibrary.visitProperties"))
          .isEqualTo(0);
      List<Object> expectedPoints = List.copyOf(observations);
      observations.clear();
      FixtureBundle.callMethod(target, "GlobalStateLibrary.setUnrelatedProperty");

      assertThat(createObservedNode().callMethod(target, "GlobalStateLibrary.visitProperties"))
          .isEqualTo(1);
      assertThat(observations).isNotEmpty().isEqualTo(expectedPoints);
    } finally {
      System.clearProperty("unrelated.option");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"names", "keys", "entries", "copy"})
  void preemptionResumesAfterAListingOfProperties(String kind) throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(
              createObservedNode().callMethod(target, "GlobalStateLibrary.lockAfterListing", kind))
          .isEqualTo(true);
      assertThat(observations).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "stream"})
  void preemptionResumesAfterAnUnfinishedListingOfProperties(String kind) throws Exception {
    try (LoadedTarget target = loadTarget()) {
      createObservedNode()
          .callMethod(target, "GlobalStateLibrary.lockAfterUnfinishedListing", kind);

      assertThat(observations).anyMatch(site -> site.toString().contains("takeLock"));
    }
  }

  /** See journal/bugs/copied-properties-change-the-trace.md. */
  @Test
  void unrelatedPropertyAddsPointsToALoopOverACopyBecauseOfOpenBug() throws Throwable {
    try (LoadedTarget target = loadTarget()) {
      createObservedNode().callMethod(target, "GlobalStateLibrary.visitCopiedProperties");
      int pointCount = observations.size();
      observations.clear();
      FixtureBundle.callMethod(target, "GlobalStateLibrary.setUnrelatedProperty");

      createObservedNode().callMethod(target, "GlobalStateLibrary.visitCopiedProperties");

      assertThat(observations).hasSizeGreaterThan(pointCount);
    } finally {
      System.clearProperty("unrelated.option");
    }
  }

  private FixtureNode createObservedNode() {
    FixtureNode node = new FixtureNode(1);
    node.getScheduler()
        .setPreemptionPolicy(
            new PreemptionPolicy() {
              @Override
              public boolean noteAccess(ScheduledThread thread, Object object, String site) {
                return true;
              }

              @Override
              public long chooseDelay(
                  ScheduledThread thread,
                  Collection<ScheduledThread> runnableThreads,
                  String site,
                  int methodHash,
                  boolean isContended) {
                observations.add(site);
                return NO_SWITCH;
              }
            });
    return node;
  }

  @Test
  void killedThreadsAndSharedInitializersAreNotObserved() throws Exception {
    FixtureNode node = createObservedNode();

    try (LoadedTarget target = loadTarget()) {
      CoverageRecorder.getCurrent()
          .restartRecording(
              (index, outcome) -> observations.add(target.getCoverage().getSite(index)));
      node.callMethod(target, "KilledLibrary.leaveThreadInExemptedClass");
    } finally {
      CoverageRecorder.getCurrent().restartRecording(null);
    }

    assertThat(observations).isEmpty();
  }

  @Test
  void exemptedClassSeesTheContextLoaderOfTheSimulation() throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(new FixtureNode(1).callMethod(target, "ExemptedLibrary.getContextLoader"))
          .isSameAs(Thread.currentThread().getContextClassLoader());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SIMULATED"})
  void changedJdkStateReachesNeitherTheJvmNorTheNextRun(ThreadMode mode) throws Exception {
    List<Object> jvmState = readJvmState();
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home, mode))) {
      assertThat(new FixtureNode(1).callMethod(target, "GlobalStateLibrary.changeState"))
          .isEqualTo(List.of("7", 7, 7L, true, false, "/", "0,5", "Asia/Tokyo", "Asia/Tokyo"));
      assertThat(new FixtureNode(1).callMethod(target, "GlobalStateLibrary.replaceProperties"))
          .isEqualTo("8 null");
      FixtureNode node = new FixtureNode(1);
      assertThat(node.callMethod(target, "GlobalStateLibrary.redirectStreams"))
          .isEqualTo("5java.io.IOException: trace");
      assertThat(node.getLog()).isEqualTo("log");

      assertThat(new FixtureNode(1).callMethod(target, "GlobalStateLibrary.readState"))
          .isEqualTo(List.of("absent", 1, 1L, false, true, "/", "0.5", "Z", "Z"));
    }
    assertThat(readJvmState()).isEqualTo(jvmState);
  }

  @Test
  void onlyAnInitializerOfTheIncarnationMayReadItsProperty() throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(new FixtureNode(1).callMethod(target, "GlobalStateLibrary.configureInitializer"))
          .isEqualTo("7");
    }
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home.resolve("shared")))) {
      assertThatThrownBy(
              () ->
                  new FixtureNode(1).callMethod(target, "GlobalStateLibrary.configureInitializer"))
          .hasMessageContainingAll("Constants.<clinit>", "'fixture.size'", "adapter's constructor");
    }
  }

  private static List<Object> readJvmState() {
    return Arrays.asList(
        System.getProperty("fixture.size"),
        System.getProperty("fixture.flag"),
        System.getProperty("java.vendor.url"),
        Locale.getDefault(),
        TimeZone.getDefault(),
        System.in,
        System.out,
        System.err);
  }

  private LoadedTarget loadTarget() throws Exception {
    return LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }
}
