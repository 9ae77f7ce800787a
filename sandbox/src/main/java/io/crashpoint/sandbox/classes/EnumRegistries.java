package io.crashpoint.sandbox.classes;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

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
   * Returns whether {@code nested} is nested in an enum whose initialization accesses one of the
   * static fields {@code mutableFieldNames}, or calls a method that may store into them.
   */
  public static boolean isRegistry(
      ClassNode nested, List<String> mutableFieldNames, ClassFiles classFiles) {
    ClassReader reader = classFiles.readOutline(getOuterName(nested.name));
    if (reader == null || (reader.getAccess() & Opcodes.ACC_ENUM) == 0) {
      return false;
    }
    ClassNode outer = new ClassNode();
    reader.accept(outer, 0);
    Map<String, MethodNode> unvisitedMethods = new HashMap<>();
    outer.methods.forEach(
        method -> unvisitedMethods.put(outer.name + '.' + method.name + method.desc, method));
    Queue<AbstractInsnNode> instructions = new ArrayDeque<>();
    outer.methods.stream()
        .filter(method -> method.name.startsWith("<"))
        .forEach(method -> method.instructions.forEach(instructions::add));
    while (!instructions.isEmpty()) {
      AbstractInsnNode instruction = instructions.remove();
      if (instruction instanceof MethodInsnNode call) {
        MethodNode callee = unvisitedMethods.remove(call.owner + '.' + call.name + call.desc);
        if (callee != null) {
          callee.instructions.forEach(instructions::add);
        } else if (isRegistration(call, nested)) {
          return true;
        }
      } else if (instruction instanceof FieldInsnNode field
          && field.owner.equals(nested.name)
          && mutableFieldNames.contains(field.name)) {
        return true;
      } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
        for (Object argument : lambda.bsmArgs) {
          if (argument instanceof Handle handle) {
            instructions.add(HandleCalls.createCall(handle));
          }
        }
      }
    }
    return false;
  }

  /** The outline of {@code nested} has no method bodies, so declared types decide. */
  private static boolean isRegistration(MethodInsnNode call, ClassNode nested) {
    String enumDescriptor = 'L' + getOuterName(nested.name) + ';';
    return call.getOpcode() == Opcodes.INVOKESTATIC
        && call.owner.equals(nested.name)
        && (call.desc.endsWith(")V")
            || nested.fields.stream()
                .anyMatch(field -> (field.desc + field.signature).contains(enumDescriptor)));
  }
}
