package io.crashpoint.sandbox.classes;

import java.util.Arrays;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Recognizes the nested class in which the constants of an enum register themselves, because a
 * constructor cannot use the enum's own static fields. It is shared like the enum.
 */
public final class EnumRegistries {
  private EnumRegistries() {}

  /**
   * Returns the internal name of the class around {@code name}, or {@code name} at the top level.
   */
  public static String getOuterName(String name) {
    int separatorIndex = name.lastIndexOf('$');
    return separatorIndex < 0 ? name : name.substring(0, separatorIndex);
  }

  /**
   * Returns whether {@code name} is nested in an enum whose initialization uses its static members.
   */
  public static boolean isRegistry(String name, ClassFiles classFiles) {
    ClassReader outer = classFiles.readOutline(getOuterName(name));
    if (outer == null || (outer.getAccess() & Opcodes.ACC_ENUM) == 0) {
      return false;
    }
    ClassNode node = new ClassNode();
    outer.accept(node, 0);
    return node.methods.stream()
        .filter(method -> method.name.startsWith("<"))
        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
        .anyMatch(instruction -> usesStaticMember(instruction, name));
  }

  private static boolean usesStaticMember(AbstractInsnNode instruction, String owner) {
    return switch (instruction.getOpcode()) {
      case Opcodes.GETSTATIC, Opcodes.PUTSTATIC ->
          ((FieldInsnNode) instruction).owner.equals(owner);
      case Opcodes.INVOKESTATIC -> ((MethodInsnNode) instruction).owner.equals(owner);
      default -> false;
    };
  }
}
