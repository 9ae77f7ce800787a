package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.fixture.FixtureTarget;
import io.crashpoint.sandbox.rewriting.InterceptionPolicy;
import io.crashpoint.target.Target;
import io.crashpoint.target.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TargetBundleTest {
  private static final String LIBRARY_CLASS =
      FixtureBundle.PACKAGE.replace('.', '/') + "/LoopLibrary.class";

  @TempDir Path home;
  private TargetBundle bundle;

  @BeforeEach
  void createBundle() throws Exception {
    bundle = FixtureBundle.createBundle(home);
  }

  private TargetBundle overrideLibrary(
      String jarName, String entryName, int content, long timeMillis) throws IOException {
    Path jar =
        FixtureBundle.writeJar(
            home.resolve(jarName), Map.of(entryName, new byte[] {(byte) content}), timeMillis);
    return TargetBundle.locate(home, "fixture", List.of(jar));
  }

  @Test
  void ignoresACopyOfTheAdapterApiInTheLibrary() throws IOException {
    String entryName = Target.class.getName().replace('.', '/') + ".class";
    byte[] classFile;
    try (var input = Target.class.getResourceAsStream("/" + entryName)) {
      classFile = input.readAllBytes();
    }
    FixtureBundle.writeJar(
        home.resolve("targets/fixture/library/api.jar"), Map.of(entryName, classFile), 0);
    try (LoadedTarget expected = LoadedTarget.load(bundle);
        LoadedTarget actual = LoadedTarget.load(TargetBundle.locate(home, "fixture", List.of()))) {
      assertThat(actual.listLibrarySites()).isNotEmpty().isEqualTo(expected.listLibrarySites());
    }
  }

  @Test
  void locatesATargetByItsDirectory() {
    TargetBundle located =
        TargetBundle.locate(
            home.resolve("other"), home.resolve("targets/fixture").toString(), List.of());
    assertThat(located.libraryJars()).isEqualTo(bundle.libraryJars()).hasSize(1);
  }

  @Test
  void expandsALibraryDirectoryToItsJars() {
    List<Path> directories = List.of(home.resolve("targets/fixture/library"));
    assertThat(TargetBundle.locate(home, "fixture", directories).libraryJars())
        .isEqualTo(bundle.libraryJars());
    assertThatThrownBy(() -> TargetBundle.locate(home, "fixture", List.of(home)))
        .hasMessageContaining("contains no jar");
  }

  @Test
  void listsTheKnownTargetsForAnUnknownOne() {
    assertThatThrownBy(() -> TargetBundle.locate(home, "kafak", List.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("'kafak'", "[fixture]");
  }

  @Test
  void rejectsUnusableOverrides() throws IOException {
    Path text = Files.writeString(home.resolve("notes.jar"), "text");
    assertThatThrownBy(() -> TargetBundle.locate(home, "fixture", List.of(text)))
        .hasMessageContaining("notes.jar is not a readable jar");
    assertThatThrownBy(
            () -> TargetBundle.locate(home, "fixture", List.of(home.resolve("absent.jar"))))
        .hasMessageContaining("absent.jar does not exist");
    assertThatThrownBy(() -> overrideLibrary("other.jar", "Other.class", 1, 0))
        .hasMessageContaining("contains no class of target 'fixture'");
  }

  @Test
  void rejectsTwoVersionsOfOneClass() throws IOException {
    Path first = overrideLibrary("a.jar", LIBRARY_CLASS, 1, 0).libraryJars().get(0);
    Path copy = overrideLibrary("b.jar", LIBRARY_CLASS, 1, 0).libraryJars().get(0);
    Path different = overrideLibrary("c.jar", LIBRARY_CLASS, 2, 0).libraryJars().get(0);
    assertThat(TargetBundle.locate(home, "fixture", List.of(first, copy)).libraryJars()).hasSize(2);
    assertThatThrownBy(() -> TargetBundle.locate(home, "fixture", List.of(first, different)))
        .hasMessageContaining("two versions of " + LIBRARY_CLASS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"adapter", "library"})
  void rejectsStaleJarInBundle(String componentName) throws IOException {
    Path directory = home.resolve("targets/fixture").resolve(componentName);
    FixtureBundle.writeJar(directory.resolve("a-1.0.jar"), Map.of("A.class", new byte[] {1}), 0);
    FixtureBundle.writeJar(directory.resolve("a-1.1.jar"), Map.of("A.class", new byte[] {2}), 0);
    assertThatThrownBy(() -> TargetBundle.locate(home, "fixture", List.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("a-1.0.jar", "a-1.1.jar", "two versions of A.class");
  }

  @Test
  void rejectsTwoVersionsOfADependencyUnlessTheBuildIsSaved() throws IOException {
    Path bundle = home.resolve("targets/fixture");
    Path directory = Files.createDirectories(bundle.resolve("dependencies"));
    byte[] first = {1};
    byte[] second = {2};
    FixtureBundle.writeJar(
        directory.resolve("a-1.0.jar"),
        Map.of("A.class", first, "B.class", first, "C.class", first),
        0);
    FixtureBundle.writeJar(
        directory.resolve("unrelated.jar"),
        Map.of("A.class", second, "D.class", first, "E.class", first),
        0);
    assertThat(TargetBundle.locate(home, "fixture", List.of()).dependencyJars()).isNotEmpty();

    FixtureBundle.writeJar(
        directory.resolve("a-1.1.jar"),
        Map.of("A.class", first, "B.class", first, "C.class", second),
        0);
    assertThatThrownBy(() -> TargetBundle.locate(home, "fixture", List.of()))
        .hasMessageContainingAll("a-1.0.jar", "a-1.1.jar", "two versions of C.class");

    Path saved = Files.move(bundle, home.resolve("0123456789abcdef"));
    assertThat(TargetBundle.locate(home, saved.toString(), List.of()).dependencyJars())
        .isNotEmpty();
  }

  @Test
  void computesTheBuildIdFromContentAlone() throws IOException {
    assertThat(overrideLibrary("a.jar", LIBRARY_CLASS, 1, 0).computeBuildId())
        .isEqualTo(overrideLibrary("b.jar", LIBRARY_CLASS, 1, 1_700_000_000_000L).computeBuildId())
        .isNotEqualTo(overrideLibrary("c.jar", LIBRARY_CLASS, 2, 0).computeBuildId());
  }

  @Test
  void hidesTheCheckersClassPath() throws IOException {
    try (LoadedTarget target = LoadedTarget.load(overrideLibrary("a.jar", LIBRARY_CLASS, 1, 0))) {
      ClassLoader loader = target.getTarget().getClass().getClassLoader();
      for (String name :
          List.of(
              FixtureBundle.PACKAGE + ".FileLibrary",
              LoadedTarget.class.getName(),
              Test.class.getName())) {
        assertThatThrownBy(() -> loader.loadClass(name)).isInstanceOf(ClassNotFoundException.class);
      }
      assertThat(target.isLibraryClass(FixtureBundle.PACKAGE + ".LoopLibrary")).isTrue();
      assertThat(target.isLibraryClass(FixtureBundle.PACKAGE + ".FixtureTarget")).isFalse();
    }
  }

  @Test
  void rejectsAnAdapterWithoutAServiceFile() {
    TargetBundle withoutService =
        new TargetBundle("bare", bundle.libraryJars(), List.of(), List.of());
    assertThatThrownBy(() -> LoadedTarget.load(withoutService))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("META-INF/services/io.crashpoint.target.Target");
  }

  @Test
  void neverResolvesAPathToABundledTarget() {
    for (String path : List.of("./fixture", "fixture/", "../targets/fixture", "./FIXTURE")) {
      assertThatThrownBy(() -> TargetBundle.locate(home, path, List.of()))
          .hasMessageContaining("unknown target '" + path + "'");
    }
  }

  @Test
  void addsThePolicyOfAWorkloadToThatOfTheAdapter() throws IOException {
    try (BundleClasses classes =
        new BundleClasses(addWorkloadPolicy("unmodifiedClasses = org.example."))) {
      assertThat(classes.getPolicy().unmodifiedClasses())
          .containsExactly(FixtureBundle.PACKAGE + ".ExemptedLibrary", "org.example.");
    }
    assertThatThrownBy(() -> new BundleClasses(addWorkloadPolicy("threads = simulated")))
        .hasMessageContainingAll("threads=simulated", "threads=NONE");
  }

  private TargetBundle addWorkloadPolicy(String policy) throws IOException {
    FixtureBundle.writeJar(
        bundle.adapterJars().get(0).resolveSibling("account.jar"),
        Map.of(
            "META-INF/services/" + Workload.class.getName(),
            new byte[0],
            InterceptionPolicy.RESOURCE_NAME,
            policy.getBytes(StandardCharsets.UTF_8)),
        0);
    return TargetBundle.locate(home, "fixture", List.of());
  }

  @Test
  void selectsTheTargetThatVariesTheOtherWhateverTheNamesOfTheirJars() throws IOException {
    Path base = bundle.adapterJars().get(0);
    Path variant =
        writeAdapter("variant.jar", "wraps " + FixtureTarget.class.getName().replace('.', '/'));
    Path unrelated = writeAdapter("unrelated.jar", "wraps nothing");

    assertThat(AdapterSelection.sortJars(List.of(base, variant))).containsExactly(variant, base);
    assertThat(AdapterSelection.sortJars(List.of(variant, base))).containsExactly(variant, base);
    assertThatThrownBy(
            () ->
                LoadedTarget.load(
                    new TargetBundle("two", List.of(base, unrelated), List.of(), List.of())))
        .hasMessageContainingAll("FixtureTarget in adapter.jar", "team.Variant in unrelated.jar");
  }

  private Path writeAdapter(String name, String classText) throws IOException {
    return FixtureBundle.writeJar(
        home.resolve(name),
        Map.of(
            "META-INF/services/" + Target.class.getName(),
            "team.Variant".getBytes(StandardCharsets.UTF_8),
            "team/Variant.class",
            classText.getBytes(StandardCharsets.UTF_8)),
        0);
  }

  @Test
  void ignoresTheClassPathOfAManifest() throws IOException {
    Files.writeString(
        Files.createDirectories(home.resolve("conf")).resolve("store.properties"), "sync=false");
    Path jar =
        FixtureBundle.writeJar(
            home.resolve("with space.jar"),
            Map.of(
                "META-INF/MANIFEST.MF",
                "Class-Path: conf/\r\n".getBytes(StandardCharsets.UTF_8),
                "own.properties",
                new byte[0]),
            0);

    try (LoadedTarget target =
        LoadedTarget.load(bundle.withLibraryJars(List.of(jar, bundle.libraryJars().get(0))))) {
      assertThat(target.getClassLoader().getResource("own.properties")).isNotNull();
      assertThat(target.getClassLoader().getResource("store.properties")).isNull();
      assertThat(target.getClassLoader().resources("store.properties")).isEmpty();
    }
  }

  @Test
  void prefersTheDeclarationsOfTheAdapterToThoseOfTheLibrary() throws IOException {
    Path declarations =
        FixtureBundle.writeJar(
            home.resolve("declarations.jar"),
            Map.of(
                "META-INF/services/" + Target.class.getName(),
                "other.Adapter".getBytes(StandardCharsets.UTF_8),
                InterceptionPolicy.RESOURCE_NAME,
                "threads = invalid".getBytes(StandardCharsets.UTF_8)),
            0);

    try (LoadedTarget target =
        LoadedTarget.load(
            bundle.withLibraryJars(List.of(declarations, bundle.libraryJars().get(0))))) {
      assertThat(target.getTarget().getClass().getSimpleName()).isEqualTo("FixtureTarget");
    }
  }
}
