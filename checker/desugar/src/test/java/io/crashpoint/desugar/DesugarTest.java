package io.crashpoint.desugar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

class DesugarTest {
  @TempDir Path directory;
  private Path jar;

  @BeforeEach
  void writeJar() throws Exception {
    jar = directory.resolve("crashpoint-fixture.jar");
    Path classDirectory = Path.of(Fixture.class.getResource("Fixture.class").toURI()).getParent();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(classDirectory, "Fixture*");
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Path file : files) {
        output.putNextEntry(new ZipEntry("io/crashpoint/desugar/" + file.getFileName()));
        Files.copy(file, output);
      }
    }
  }

  @Test
  void keepsTheResultsOfLambdasAndRecords() throws Exception {
    desugarDirectory();

    try (URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
      Object desugared = loader.loadClass(Fixture.class.getName()).getConstructor().newInstance();
      assertThat(((Supplier<?>) desugared).get()).isEqualTo(new Fixture().get());
    }
  }

  @Test
  void leavesOnlyTheToStringOfRecordsDynamic() throws IOException {
    assertThat(listDynamicCalls()).contains("apply", "equals", "hashCode");

    desugarDirectory();

    assertThat(listDynamicCalls()).containsOnly("toString");
  }

  @Test
  void doesNotModifyADependency() throws IOException {
    Path dependency = Files.copy(jar, directory.resolve("dependency.jar"));
    byte[] expected = Files.readAllBytes(dependency);

    desugarDirectory();

    assertThat(dependency).hasBinaryContent(expected);
  }

  private void desugarDirectory() throws IOException {
    Desugar.main(new String[] {directory.toString()});
  }

  private List<String> listDynamicCalls() throws IOException {
    List<String> names = new ArrayList<>();
    try (ZipFile input = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : input.stream().toList()) {
        ClassNode node = new ClassNode();
        new ClassReader(input.getInputStream(entry)).accept(node, 0);
        for (MethodNode method : node.methods) {
          for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof InvokeDynamicInsnNode site) {
              names.add(site.name);
            }
          }
        }
      }
    }
    return names;
  }
}
