package io.crashpoint.sandbox.rewriting;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.relocation.Relocation;
import java.io.IOException;
import java.lang.reflect.Modifier;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

class ParallelRunIsolationTest {
  @Test
  void concurrentMapTakesNoVirtualTimeToWaitForItsTable() throws IOException {
    byte[] classFile = Relocation.readJdkClass("simulated/java/util/concurrent/ConcurrentHashMap");

    assertThat(relocateMethod(classFile, "initTable").instructions.toArray())
        .filteredOn(MethodInsnNode.class::isInstance)
        .extracting(call -> ((MethodInsnNode) call).name)
        .containsExactly("compareAndSetInt");
  }

  @Test
  void loggerFactoryWaitsForItsProvider() {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(Opcodes.V17, 0, "org/slf4j/LoggerFactory", null, "java/lang/Object", null);
    writer.visitMethod(Opcodes.ACC_STATIC, "getILoggerFactory", "()V", null, null);

    assertThat(relocateMethod(writer.toByteArray(), "getILoggerFactory").access)
        .matches(Modifier::isSynchronized);
  }

  private static MethodNode relocateMethod(byte[] classFile, String methodName) {
    ClassNode node = new ClassNode();
    new ClassReader(Relocation.relocateNames(classFile)).accept(node, 0);
    return node.methods.stream()
        .filter(method -> method.name.equals(methodName))
        .findFirst()
        .orElseThrow();
  }
}
