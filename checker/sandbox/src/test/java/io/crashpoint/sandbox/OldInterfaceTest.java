package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

class OldInterfaceTest {
  @ParameterizedTest
  @ValueSource(ints = {Opcodes.V1_1, Opcodes.V1_4, Opcodes.V1_5, Opcodes.V1_6, Opcodes.V1_7})
  void eachIncarnationHasItsOwnFields(int version, @TempDir Path home) throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home, ThreadMode.SIMULATED);
    try (FileSystem jar = FileSystems.newFileSystem(bundle.libraryJars().get(0))) {
      Path file =
          jar.getPath(
              FixtureBundle.PACKAGE.replace('.', '/'), "OldInterfaceLibrary$Defaults.class");
      ClassNode node = new ClassNode();
      new ClassReader(Files.readAllBytes(file))
          .accept(node, version == Opcodes.V1_7 ? 0 : ClassReader.SKIP_FRAMES);
      node.version = version;
      node.nestHostClass = null;
      ClassWriter writer = new ClassWriter(0);
      node.accept(writer);
      Files.write(file, writer.toByteArray());
    }
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      for (int seed = 1; seed <= 2; seed++) {
        assertThat(new FixtureNode(seed).callMethod(target, "OldInterfaceLibrary.addName"))
            .isEqualTo(1);
      }
    }
  }
}
