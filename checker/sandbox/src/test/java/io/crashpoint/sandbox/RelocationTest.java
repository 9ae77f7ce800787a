package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.coverage.CoverageLevel;
import io.crashpoint.sandbox.relocation.Relocation;
import io.crashpoint.sandbox.rewriting.InterceptionPolicy;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.File;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A missing replacement would otherwise fail only in the rare schedule that calls it. */
class RelocationTest {
  @Test
  void relocatedClassesLinkAndHaveNoFinalizer(@TempDir Path home) throws Exception {
    Path adapter =
        FixtureBundle.writeJar(
            home.resolve("adapter.jar"),
            Map.of(
                InterceptionPolicy.RESOURCE_NAME,
                "threads = Simulated \r\n".getBytes(StandardCharsets.UTF_8)),
            0);
    Path root = Path.of(Relocation.class.getResource("/META-INF/crashpoint/jdk").toURI());
    List<String> names;
    try (Stream<Path> files = Files.walk(root)) {
      names =
          files
              .map(file -> root.relativize(file).toString().replace(File.separatorChar, '/'))
              .filter(name -> name.endsWith(".bin") && !name.contains("package-info"))
              .map(name -> name.replace(".bin", ""))
              .filter(
                  name ->
                      !name.matches(
                          ".*(Exception|/(FilterReader|TimeUnit|ThreadLocalRandom|ThreadFactory|LockSupport|AbstractOwnableSynchronizer|ConcurrentMap|Callable|CompletionStage|Executor)(\\$.*)?)"))
              .map(name -> Sandbox.RELOCATION_PREFIX + name)
              .toList();
    }
    Set<String> missing = new TreeSet<>();
    Set<String> finalizable = new TreeSet<>();
    try (TargetClassLoader loader =
        new TargetClassLoader(
            new TargetBundle("test", List.of(adapter), List.of(), List.of()),
            CoverageLevel.NONE,
            new RewrittenClasses())) {
      for (String name : names) {
        // Initialization verifies the class.
        Class.forName(name.replace('/', '.'), true, loader);
        ClassNode node = new ClassNode();
        new ClassReader(loader.rewriteClass(name.replace('/', '.'))).accept(node, 0);
        for (MethodNode method : node.methods) {
          // The JVM ignores a finalizer that only returns.
          if (method.name.equals("finalize")
              && Arrays.stream(method.instructions.toArray())
                      .filter(instruction -> instruction.getOpcode() >= 0)
                      .count()
                  > 1) {
            finalizable.add(name);
          }
          for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call && !isLinked(call, loader)) {
              missing.add(call.owner + "." + call.name + call.desc);
            }
          }
        }
      }
    }
    assertThat(names).hasSizeGreaterThan(250);
    assertThat(missing).isEmpty();
    assertThat(finalizable).isEmpty();
  }

  private static boolean isLinked(MethodInsnNode call, ClassLoader loader) throws Exception {
    if (!call.owner.startsWith("io/crashpoint/")) {
      return !call.owner.matches("(jdk|sun|org)/.*");
    }
    Class<?> owner = Class.forName(call.owner.replace('/', '.'), false, loader);
    return Stream.<Executable[]>of(
            owner.getMethods(), owner.getDeclaredMethods(), owner.getDeclaredConstructors())
        .flatMap(Arrays::stream)
        .anyMatch(
            member ->
                member instanceof Method method
                    ? (method.getName() + Type.getMethodDescriptor(method))
                        .equals(call.name + call.desc)
                    : Type.getConstructorDescriptor((Constructor<?>) member).equals(call.desc));
  }
}
