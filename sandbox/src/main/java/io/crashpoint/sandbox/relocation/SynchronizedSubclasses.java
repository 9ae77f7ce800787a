package io.crashpoint.sandbox.relocation;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Generates subclasses of the JDK classes that synchronize on themselves. Each method that does so
 * in Java 17 is overridden by a synchronized one, whose monitor the rewriting makes a simulated
 * one.
 */
public final class SynchronizedSubclasses {
  /** The classes that a threaded target instantiates and extends as their subclasses. */
  public static final Set<String> CLASSES =
      Set.of(
          "java/io/BufferedInputStream",
          "java/io/BufferedOutputStream",
          "java/io/ByteArrayInputStream",
          "java/io/ByteArrayOutputStream",
          "java/io/DataOutputStream",
          "java/util/Observable",
          "java/util/Properties",
          "java/util/Stack");

  private SynchronizedSubclasses() {}

  /** Returns whether the class with the binary name {@code name} is one of the subclasses. */
  public static boolean isSubclass(String name) {
    String internalName = name.replace('.', '/');
    return Relocation.isRelocated(internalName)
        && CLASSES.contains(internalName.substring(Sandbox.RELOCATION_PREFIX.length()));
  }

  static ClassNode createSubclass(ClassNode original) {
    ClassNode subclass = new ClassNode();
    subclass.visit(
        Opcodes.V17,
        Opcodes.ACC_PUBLIC,
        Sandbox.RELOCATION_PREFIX + original.name,
        null,
        original.name,
        null);
    Set<String> seenMethods = new HashSet<>();
    for (ClassNode owner = original;
        owner != null;
        owner = JdkClassFiles.findClass(owner.superName)) {
      for (MethodNode method : owner.methods) {
        int modifiers =
            method.access & (Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC | Opcodes.ACC_FINAL);
        if (modifiers != Opcodes.ACC_PUBLIC || !seenMethods.add(method.name + method.desc)) {
          continue;
        }
        if (method.name.equals("<init>") && owner.name.equals(original.name)) {
          addDelegate(subclass, method, Opcodes.ACC_PUBLIC);
        } else if (entersMonitor(method)) {
          addDelegate(subclass, method, Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNCHRONIZED);
        }
      }
    }
    return subclass;
  }

  private static boolean entersMonitor(MethodNode method) {
    return (method.access & Opcodes.ACC_SYNCHRONIZED) != 0
        || Stream.of(method.instructions.toArray())
            .anyMatch(instruction -> instruction.getOpcode() == Opcodes.MONITORENTER);
  }

  private static void addDelegate(ClassNode subclass, MethodNode method, int access) {
    GeneratorAdapter code =
        new GeneratorAdapter(
            subclass.visitMethod(access, method.name, method.desc, null, null),
            access,
            method.name,
            method.desc);
    code.loadThis();
    code.loadArgs();
    code.visitMethodInsn(
        Opcodes.INVOKESPECIAL, subclass.superName, method.name, method.desc, false);
    code.returnValue();
    code.endMethod();
  }
}
