package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Second crashes of a sweep share a run if their recoveries record equal paths. */
class RecoveryPathTest {
  @ParameterizedTest
  @ValueSource(strings = {"switchByTable", "switchByLookup", "catchThrowable"})
  void pathsDifferWithoutAConditionalJump(String methodName, @TempDir Path home) throws Exception {
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, methodName, 0))
          .isEqualTo(recordPath(copy, methodName, 0))
          .isNotEqualTo(recordPath(copy, methodName, 1));
    }
  }

  /** A workload's classes are in an adapter jar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "switchByTable",
        "catchThrowable",
        "catchException",
        "compareInts",
        "compareReferences"
      })
  void pathIncludesAnAdapterJar(String methodName, @TempDir Path home) throws Exception {
    TargetBundle fixture = FixtureBundle.createBundle(home);
    List<Path> adapterJars = List.of(fixture.adapterJars().get(0), fixture.libraryJars().get(0));
    try (LoadedTarget target =
        LoadedTarget.load(
            new TargetBundle("fixture", adapterJars, writeEmptyJar(home), List.of()))) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, methodName, 0))
          .isEqualTo(recordPath(copy, methodName, 0))
          .isNotEqualTo(recordPath(copy, methodName, 1));
      assertThat(recordPath(copy, "compareInts", 0))
          .as("the operands differ, but the jump does not")
          .isEqualTo(recordPath(copy, "compareInts", -1));
      assertThat(copy.getCoverage().getSiteCount()).as("suspects are library code").isZero();
    }
  }

  /** The paths should differ: see journal/bugs/recovery-path-omits-code-without-probes.md. */
  @ParameterizedTest
  @EnumSource(ThreadMode.class)
  void pathOmitsADependencyBecauseOfOpenBug(ThreadMode mode, @TempDir Path home) throws Exception {
    TargetBundle fixture = FixtureBundle.createBundle(home, mode);
    TargetBundle bundle =
        new TargetBundle(
            "fixture", fixture.adapterJars(), writeEmptyJar(home), fixture.libraryJars());
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, "compareInts", 0)).isEqualTo(recordPath(copy, "compareInts", 1));
    }
  }

  /** The paths should differ: see journal/bugs/recovery-path-omits-code-without-probes.md. */
  @ParameterizedTest
  @ValueSource(strings = {"branchInJdk", "branchInUnmodifiedClass", "branchInStaticInitializer"})
  void pathOmitsCodeWithoutProbesBecauseOfOpenBug(String methodName, @TempDir Path home)
      throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home);
    try (LoadedTarget first = LoadedTarget.load(bundle);
        LoadedTarget second = LoadedTarget.load(bundle)) {
      LoadedTarget firstCopy = first.getInstrumentedCopy();
      LoadedTarget secondCopy = second.getInstrumentedCopy();

      assertThat(recordPath(firstCopy, methodName, 0))
          .isNotEmpty()
          .isEqualTo(recordPath(secondCopy, methodName, 1));
      String qualifiedName = "SwitchingLibrary." + methodName;
      assertThat(new FixtureNode(1).callMethod(firstCopy, qualifiedName, 0))
          .isNotEqualTo(new FixtureNode(1).callMethod(secondCopy, qualifiedName, 1));
    }
  }

  /** The paths should differ: see journal/bugs/recovery-path-omits-code-without-probes.md. */
  @Test
  void pathOmitsAnOversizedMethodBecauseOfOpenBug(@TempDir Path home) throws Exception {
    try (LoadedTarget target = loadLongMethods(home)) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, "runOversizedMethod", 0))
          .isEqualTo(recordPath(copy, "runOversizedMethod", 1));
    }
  }

  @Test
  void pathIgnoresAStaticCounterOfADependency(@TempDir Path home) throws Exception {
    TargetBundle fixture = FixtureBundle.createBundle(home);
    TargetBundle bundle =
        new TargetBundle(
            "fixture", fixture.adapterJars(), writeEmptyJar(home), fixture.libraryJars());
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, "sampleCalls", 2)).isEqualTo(recordPath(copy, "sampleCalls", 2));
    }
  }

  /** The paths should be equal: see journal/bugs/adapter-counter-varies-a-sweep.md. */
  @Test
  void pathDependsOnAStaticCounterOfAnAdapterBecauseOfOpenBug(@TempDir Path home) throws Exception {
    TargetBundle fixture = FixtureBundle.createBundle(home);
    List<Path> adapterJars = List.of(fixture.adapterJars().get(0), fixture.libraryJars().get(0));
    try (LoadedTarget target =
        LoadedTarget.load(
            new TargetBundle("fixture", adapterJars, writeEmptyJar(home), List.of()))) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, "sampleCalls", 2))
          .isNotEqualTo(recordPath(copy, "sampleCalls", 2));
    }
  }

  /** With probes, 10,000 jumps exceed the JVM's limit on a method's size. */
  @Test
  void pathIncludesEachLongMethodThatCanHoldProbes(@TempDir Path home) throws Exception {
    try (LoadedTarget target = loadLongMethods(home)) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, "runLongMethod", 0))
          .isNotEqualTo(recordPath(copy, "runLongMethod", 1));
      assertThat(new FixtureNode(1).callMethod(copy, "SwitchingLibrary.runOversizedMethod", 7))
          .isEqualTo(7);
    }
  }

  private static LoadedTarget loadLongMethods(Path home) throws Exception {
    String className = FixtureBundle.PACKAGE.replace('.', '/') + "/SwitchingLibrary";
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, className, null, "java/lang/Object", null);
    writeJumps(writer, "runLongMethod", 2_500);
    writeJumps(writer, "runOversizedMethod", 10_000);
    Path jar =
        FixtureBundle.writeJar(
            home.resolve("long.jar"), Map.of(className + ".class", writer.toByteArray()), 0);
    List<Path> adapterJars = FixtureBundle.createBundle(home).adapterJars();
    return LoadedTarget.load(new TargetBundle("fixture", adapterJars, List.of(jar), List.of()));
  }

  private static void writeJumps(ClassWriter writer, String methodName, int jumpCount) {
    MethodVisitor method =
        writer.visitMethod(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, methodName, "(I)I", null, null);
    for (int index = 0; index < jumpCount; index++) {
      Label next = new Label();
      method.visitVarInsn(Opcodes.ILOAD, 0);
      method.visitJumpInsn(Opcodes.IFEQ, next);
      method.visitLabel(next);
    }
    method.visitVarInsn(Opcodes.ILOAD, 0);
    method.visitInsn(Opcodes.IRETURN);
    method.visitMaxs(0, 0);
  }

  private static List<Path> writeEmptyJar(Path home) throws IOException {
    return List.of(FixtureBundle.writeJar(home.resolve("empty.jar"), Map.of("a", new byte[0]), 0));
  }

  private static Set<Object> recordPath(LoadedTarget target, String methodName, int argument) {
    Set<Object> path = new HashSet<>();
    CoverageRecorder.getCurrent()
        .recordSeparately(
            (siteIndex, outcome) -> path.add(List.of(siteIndex, outcome)),
            path::add,
            () ->
                new FixtureNode(1).callMethod(target, "SwitchingLibrary." + methodName, argument));
    return path;
  }
}
