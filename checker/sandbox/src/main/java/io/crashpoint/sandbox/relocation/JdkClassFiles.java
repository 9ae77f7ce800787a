package io.crashpoint.sandbox.relocation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Reads the class files of Java 17, which the build unpacks from a Maven artifact. */
final class JdkClassFiles {
  private JdkClassFiles() {}

  /** Returns the class with {@code internalName}, or null if the build has not unpacked it. */
  static @Nullable ClassNode findClass(String internalName) {
    return readResource("/META-INF/crashpoint/jdk/" + internalName + ".bin");
  }

  static @Nullable ClassNode readResource(String resourceName) {
    try (InputStream classFile = JdkClassFiles.class.getResourceAsStream(resourceName)) {
      if (classFile == null) {
        return null;
      }
      ClassNode node = new ClassNode();
      new ClassReader(classFile).accept(node, 0);
      return node;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static ClassNode renameClasses(ClassNode node, UnaryOperator<String> renaming) {
    ClassNode renamed = new ClassNode();
    node.accept(
        new ClassRemapper(
            renamed,
            new Remapper(Opcodes.ASM9) {
              @Override
              public String map(String internalName) {
                return renaming.apply(internalName);
              }
            }));
    return renamed;
  }

  /** {@code superName} must have each constructor of the previous superclass that is called. */
  static void replaceSuperclass(ClassNode node, String superName) {
    for (MethodNode method : node.methods) {
      for (MethodInsnNode call : listCalls(method)) {
        if (call.name.equals("<init>") && call.owner.equals(node.superName)) {
          call.owner = superName;
        }
      }
    }
    if (node.signature != null) {
      node.signature = node.signature.replace(">L" + node.superName + "<", ">L" + superName + "<");
    }
    node.superName = superName;
  }

  static List<MethodInsnNode> listCalls(MethodNode method) {
    List<MethodInsnNode> calls = new ArrayList<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call) {
        calls.add(call);
      }
    }
    return calls;
  }
}
