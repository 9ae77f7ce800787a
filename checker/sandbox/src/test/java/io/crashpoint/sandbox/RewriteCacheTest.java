package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.coverage.CoverageLevel;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;

class RewriteCacheTest {
  private static final String FILES = FixtureBundle.PACKAGE + ".FileLibrary";
  private static final String CALLER = FixtureBundle.PACKAGE + ".EscapingLibrary";
  private static final FileTime OLD_TIME = FileTime.fromMillis(0);

  @TempDir Path home;
  private Path directory;
  private TargetBundle bundle;

  @BeforeEach
  void fillCache() throws Exception {
    directory = home.resolve("cache");
    bundle = FixtureBundle.createBundle(home, ThreadMode.NONE);
    assertSameAsUncached(bundle, FILES, CALLER);
    for (Path entry : listEntries()) {
      Files.setLastModifiedTime(entry, OLD_TIME);
    }
  }

  @Test
  void reusesClassesInAnotherOrderOfLoading() throws Exception {
    assertSameAsUncached(bundle, CALLER, FILES);

    assertThat(countWrittenEntries()).isZero();
  }

  @Test
  void rewritesACallerWhoseCalleeHasChanged() throws Exception {
    List<Object> previous = rewriteClasses(bundle, "", CALLER);
    TargetBundle changed = overrideCallee(home.resolve("targets/fixture/library/callee.jar"));

    assertSameAsUncached(changed, FILES, CALLER);

    assertThat(rewriteClasses(changed, "", CALLER)).isNotEqualTo(previous);
    assertThat(countWrittenEntries()).isOne();
  }

  @Test
  void reusesACallerWhoseCalleeHasTheSameOutline() throws Exception {
    String name = CALLER.replace('.', '/') + "$Worker";
    ClassNode callee = new ClassNode();
    new ClassReader(name).accept(callee, 0);
    callee.methods.forEach(method -> method.instructions.insert(new InsnNode(Opcodes.NOP)));
    ClassWriter writer = new ClassWriter(0);
    callee.accept(writer);
    TargetBundle changed =
        overrideClass(home.resolve("targets/fixture/library/callee.jar"), name, writer);

    assertSameAsUncached(changed, FILES, CALLER);

    assertThat(countWrittenEntries()).isZero();
  }

  @Test
  void definesTheClassesThatAnotherLoaderHasWritten() throws Exception {
    RewrittenClasses original = new RewrittenClasses();
    List<Object> expected = rewriteClasses(bundle, original, "", CALLER);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    original.writeClasses(new DataOutputStream(bytes));
    RewrittenClasses copy =
        RewrittenClasses.readClasses(
            new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

    // Rewriting the caller for this bundle would give another class file.
    TargetBundle changed = overrideCallee(home.resolve("mutant.jar"));

    assertThat(rewriteClasses(changed, copy, "", CALLER)).isEqualTo(expected);
  }

  @Test
  void storesNothingThatDependsOnAnOverridingLibrary() throws Exception {
    assertSameAsUncached(
        overrideCallee(home.resolve("mutant.jar")), FILES, CALLER, CALLER + "$Worker");

    assertThat(countWrittenEntries()).isZero();
  }

  @Test
  void replacesDamagedEntries() throws Exception {
    Files.write(listEntries().get(0), new byte[3]);
    byte[] bytes = Files.readAllBytes(listEntries().get(1));
    bytes[bytes.length - 1]++;
    Files.write(listEntries().get(1), bytes);

    assertSameAsUncached(bundle, FILES, CALLER);

    assertThat(countWrittenEntries()).isEqualTo(2);
  }

  @Test
  void worksWithoutAWritableDirectory() throws Exception {
    directory = Files.createFile(home.resolve("file"));

    assertSameAsUncached(bundle, FILES, CALLER);
  }

  /** The new callee declares {@code start} itself, so a call of that is no longer an escape. */
  private TargetBundle overrideCallee(Path jar) throws IOException {
    String name = CALLER.replace('.', '/') + "$Worker";
    ClassWriter writer = new ClassWriter(0);
    writer.visit(Opcodes.V17, Opcodes.ACC_ABSTRACT, name, null, "java/lang/Thread", null);
    writer.visitMethod(Opcodes.ACC_PUBLIC | Opcodes.ACC_ABSTRACT, "start", "()V", null, null);
    return overrideClass(jar, name, writer);
  }

  private TargetBundle overrideClass(Path jar, String name, ClassWriter writer) throws IOException {
    FixtureBundle.writeJar(jar, Map.of(name + ".class", writer.toByteArray()), 0);
    return new TargetBundle(
        "fixture", bundle.adapterJars(), List.of(jar, bundle.libraryJars().get(0)), List.of());
  }

  private void assertSameAsUncached(TargetBundle source, String... names) throws Exception {
    assertThat(rewriteClasses(source, directory.toString(), names))
        .isEqualTo(rewriteClasses(source, "", names));
  }

  private static List<Object> rewriteClasses(
      TargetBundle source, String cacheDirectory, String... names) throws Exception {
    return rewriteClasses(source, new RewrittenClasses(), cacheDirectory, names);
  }

  private static List<Object> rewriteClasses(
      TargetBundle source, RewrittenClasses classes, String cacheDirectory, String... names)
      throws Exception {
    List<Object> results = new ArrayList<>();
    try (TargetClassLoader loader =
        new TargetClassLoader(source, CoverageLevel.FULL, classes, cacheDirectory)) {
      for (String name : names) {
        results.add(ByteBuffer.wrap(loader.rewriteClass(name)));
      }
      for (int index = 0; index < loader.getCoverage().getSiteCount(); index++) {
        results.add(loader.getCoverage().getSite(index));
      }
    }
    return results;
  }

  private List<Path> listEntries() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private long countWrittenEntries() throws IOException {
    assertThat(listEntries()).hasSize(2);
    return listEntries().stream()
        .filter(entry -> entry.toFile().lastModified() != OLD_TIME.toMillis())
        .count();
  }
}
