package io.crashpoint.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.crashpoint.scenario.step.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Checks the packages and the arrows between modules in the compiled classes. Arrows are
 * transitive.
 */
class ArchitectureIT {
  private static final Map<String, List<String>> ARROWS =
      Map.ofEntries(
          Map.entry("raft", List.of()),
          Map.entry("trace", List.of()),
          Map.entry("disk", List.of()),
          Map.entry("launcher", List.of()),
          Map.entry("model", List.of("trace")),
          Map.entry("target", List.of("trace")),
          Map.entry("scenario", List.of("disk", "target")),
          Map.entry("rocksdb", List.of("disk")),
          Map.entry("sandbox", List.of("rocksdb", "target")),
          Map.entry("simulator", List.of("model", "scenario", "sandbox")),
          Map.entry("task", List.of()),
          Map.entry("triage", List.of("simulator")),
          Map.entry("explorer", List.of("triage")),
          Map.entry("ledger", List.of("task", "transport")),
          Map.entry("report", List.of("explorer", "task")),
          Map.entry("fleet", List.of("ledger", "launcher")),
          Map.entry("targets.raft", List.of("target", "raft")),
          Map.entry("targets.kafka", List.of("target")),
          Map.entry("targets.zookeeper", List.of("target")),
          Map.entry("targets.ratis", List.of("target")),
          Map.entry("targets.jgroups", List.of("target")),
          Map.entry("targets.sofajraft", List.of("target")),
          Map.entry("targets.microraft", List.of("target")),
          Map.entry("server", List.of("targets.raft", "disk", "model", "transport")),
          Map.entry("targets.raftserver", List.of("server")),
          Map.entry("transport", List.of("raft", "launcher")),
          Map.entry("campaign", List.of("report")),
          Map.entry("junit", List.of("campaign")),
          Map.entry("desugar", List.of("sandbox")),
          Map.entry("cli", List.of("fleet", "campaign")));

  private static final int MAX_PACKAGE_SIZE = 25;

  private static JavaClasses classes;

  @BeforeAll
  static void importClasses() throws IOException {
    // ArchUnit cannot attribute the code of a desugared lambda, so the installed jars are not read.
    Path root = Path.of(System.getProperty("crashpoint.root"));
    try (Stream<Path> modules = Files.walk(root, 2)) {
      classes =
          new ClassFileImporter()
              .importPaths(
                  modules
                      .filter(module -> Files.exists(module.resolve("pom.xml")))
                      .map(module -> module.resolve("target/classes"))
                      .filter(Files::isDirectory)
                      .toList());
    }
  }

  /**
   * The exception is the Raft library's two public entry points, whose static methods call its
   * implementation. Its released API keeps them in one package with the types that they pass.
   */
  @Test
  void noPackageIsInACycle() {
    slices()
        .matching("io.crashpoint.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            nameMatching("io\\.crashpoint\\.raft\\.(RaftNode|MessageCodec)"),
            nameMatching(
                ".*\\.raft\\.internal\\.(Encoding|protocol\\.DefaultRaftNode|storage\\.OfflineStorage)"))
        .check(classes);
  }

  /** A request that bypassed that class would make its rule report a removal as unrequested. */
  @Test
  void onlyMembershipRequestsAsksForARemoval() {
    noClasses()
        .that()
        .resideInAPackage("io.crashpoint.simulator..")
        .and()
        .doNotHaveSimpleName("MembershipRequests")
        .and()
        // It takes new voters only through a TargetNode, whose callers this rule covers.
        .doNotHaveSimpleName("ClientOperator")
        .should()
        .callMethodWhere(
            target(nameMatching("changeVoters|removeLearner"))
                .and(target(owner(resideInAPackage("io.crashpoint.target..")))))
        .check(classes);
  }

  @Test
  void noPackageHasTooManyClasses() {
    Map<String, Long> classCounts =
        classes.stream()
            .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
            .collect(Collectors.groupingBy(JavaClass::getPackageName, Collectors.counting()));
    assertThat(classCounts)
        .containsKey("io.crashpoint.campaign")
        .allSatisfy(
            (name, count) -> assertThat(count).as(name).isLessThanOrEqualTo(MAX_PACKAGE_SIZE));
  }

  @Test
  void modulesDependOnlyOnWhatTheirArrowsAllow() {
    assertThat(
            classes.stream()
                .map(JavaClass::getPackageName)
                .filter(name -> name.startsWith("io.crashpoint")))
        .contains(
            "io.crashpoint.raft", "io.crashpoint.simulator.node", "io.crashpoint.targets.raft")
        .allMatch(
            name ->
                ARROWS.keySet().stream()
                    .anyMatch(module -> (name + ".").startsWith("io.crashpoint." + module + ".")));
    for (String module : ARROWS.keySet()) {
      Set<String> allowed = listReachable(module).collect(Collectors.toSet());
      String[] forbidden =
          ARROWS.keySet().stream()
              .filter(other -> !allowed.contains(other))
              .map(ArchitectureIT::formatPackage)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(formatPackage(module))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(forbidden)
          .allowEmptyShould(true)
          .check(classes);
    }
  }

  /**
   * A guided run replaces the later steps of its parent, and must repeat the trace up to them. So
   * the simulator reads StartedSteps. The listed classes run the steps, or use later ones only to
   * decide what to retain.
   */
  @Test
  void simulatorDoesNotReadLaterSteps() {
    noClasses()
        .that()
        .resideInAPackage(formatPackage("simulator"))
        .and()
        .haveNameNotMatching(
            ".*\\.(Simulation|StartedSteps|StepRunner|ScriptMonitor|FaultCycle|DroppedPackets|PacketHistory|FullDiskCheck)")
        .should()
        .callMethod(Scenario.class, "steps")
        .because("a later step must change no earlier event; use RunContext.startedSteps")
        .check(classes);
  }

  @Test
  void rulesAskGapStateOnlyThroughItsMethods() {
    noClasses()
        .that()
        .resideInAnyPackage("io.crashpoint.model.rules", "io.crashpoint.model.outcome")
        .should()
        .accessFieldWhere(JavaFieldAccess.Predicates.target(owner(nameMatching(".*\\.GapState"))))
        .because("a rule reads as a specification; the package partial reasons about gaps")
        .check(classes);
  }

  private static Stream<String> listReachable(String module) {
    return Stream.concat(
        Stream.of(module), ARROWS.get(module).stream().flatMap(ArchitectureIT::listReachable));
  }

  private static String formatPackage(String module) {
    return "io.crashpoint." + module + "..";
  }
}
