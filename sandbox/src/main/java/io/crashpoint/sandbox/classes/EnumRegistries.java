package io.crashpoint.sandbox.classes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Recognizes the nested class in which the constants of an enum register themselves, because a
 * constructor cannot use the enum's own static fields. The fields that they use are shared like the
 * enum.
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
   * Returns those of the static fields {@code mutableFieldNames} that all nodes share, because
   * {@code nested} is nested in an enum whose initialization accesses them.
   */
  public static Set<String> findSharedFields(
      ClassNode nested, List<String> mutableFieldNames, ClassFiles classFiles) {
    ClassReader reader = classFiles.readOutline(getOuterName(nested.name));
    if (reader == null || (reader.getAccess() & Opcodes.ACC_ENUM) == 0) {
      return Set.of();
    }
    ClassNode outer = new ClassNode();
    reader.accept(outer, 0);
    Set<String> sharedNames =
        listAccesses(outer.name, outer, nested).stream()
            .map(access -> access.name)
            .filter(mutableFieldNames::contains)
            .collect(Collectors.toSet());
    // Any other field may then be a view of a shared one.
    boolean isReadByInitializer =
        listAccesses(nested.name, outer, nested).stream()
            .anyMatch(
                access ->
                    access.getOpcode() == Opcodes.GETSTATIC && sharedNames.contains(access.name));
    return isReadByInitializer ? Set.copyOf(mutableFieldNames) : sharedNames;
  }

  /**
   * Removes the stores to {@code sharedFieldNames} from the static initializer of {@code nested},
   * which each node runs. Returns an unchanged copy that runs once, or null without an initializer.
   */
  public static @Nullable MethodNode splitInitializer(
      ClassNode nested, Set<String> sharedFieldNames) {
    for (MethodNode method : nested.methods) {
      if (method.name.equals("<clinit>")) {
        MethodNode copy = new MethodNode(method.access, method.name, method.desc, null, null);
        method.accept(copy);
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
          if (instruction instanceof FieldInsnNode store
              && store.getOpcode() == Opcodes.PUTSTATIC
              && store.owner.equals(nested.name)
              && sharedFieldNames.contains(store.name)) {
            boolean isWide = Type.getType(store.desc).getSize() == 2;
            method.instructions.set(store, new InsnNode(isWide ? Opcodes.POP2 : Opcodes.POP));
          }
        }
        return copy;
      }
    }
    return null;
  }

  /**
   * Returns the accesses to fields of {@code nested} that the initializer of {@code className}
   * reaches.
   */
  private static List<FieldInsnNode> listAccesses(
      String className, ClassNode outer, ClassNode nested) {
    Map<String, MethodNode> unvisitedMethods = new HashMap<>();
    for (ClassNode owner : List.of(outer, nested)) {
      owner.methods.forEach(
          method -> unvisitedMethods.put(owner.name + '.' + method.name + method.desc, method));
    }
    List<FieldInsnNode> accesses = new ArrayList<>();
    Queue<AbstractInsnNode> instructions = new ArrayDeque<>();
    instructions.add(new MethodInsnNode(Opcodes.INVOKESTATIC, className, "<clinit>", "()V"));
    while (!instructions.isEmpty()) {
      AbstractInsnNode instruction = instructions.remove();
      if (instruction instanceof MethodInsnNode call) {
        MethodNode callee = unvisitedMethods.remove(call.owner + '.' + call.name + call.desc);
        if (callee != null) {
          callee.instructions.forEach(instructions::add);
        } else if (call.name.equals("<init>") && getOuterName(call.owner).equals(outer.name)) {
          // A constant with a body has its own class, which calls a constructor of the enum.
          outer.methods.stream()
              .filter(method -> method.name.equals("<init>"))
              .forEach(
                  method ->
                      instructions.add(
                          new MethodInsnNode(
                              Opcodes.INVOKESPECIAL, outer.name, method.name, method.desc)));
        }
      } else if (instruction instanceof FieldInsnNode field && field.owner.equals(nested.name)) {
        accesses.add(field);
      } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
        for (Object argument : lambda.bsmArgs) {
          if (argument instanceof Handle handle) {
            instructions.add(HandleCalls.createCall(handle));
          }
        }
      }
    }
    return accesses;
  }
}
