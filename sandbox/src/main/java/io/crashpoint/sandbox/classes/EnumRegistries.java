package io.crashpoint.sandbox.classes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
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
        listAccesses(createInitializerCall(outer), outer, nested).stream()
            .map(access -> access.name)
            .filter(mutableFieldNames::contains)
            .collect(Collectors.toCollection(HashSet::new));
    List<String> aliasedNames =
        listAccesses(createInitializerCall(nested), outer, nested).stream()
            .filter(access -> mutableFieldNames.contains(access.name))
            .filter(
                access ->
                    access.getOpcode() == Opcodes.GETSTATIC
                        || mayStoreAlias(access, mutableFieldNames, outer, nested))
            .map(access -> access.name)
            .toList();
    if (!Collections.disjoint(sharedNames, aliasedNames)) {
      sharedNames.addAll(aliasedNames);
    }
    // Any other field may then be a view of a shared one.
    boolean isReadByInitializer =
        listAccesses(createInitializerCall(nested), outer, nested).stream()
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
   * Returns whether the value of {@code store} has a second use, or its statement uses a local
   * reference or one of {@code mutableFieldNames}.
   */
  private static boolean mayStoreAlias(
      FieldInsnNode store, List<String> mutableFieldNames, ClassNode outer, ClassNode nested) {
    for (AbstractInsnNode instruction = store.getPrevious();
        instruction != null && !isStatementEnd(instruction);
        instruction = instruction.getPrevious()) {
      if (instruction.getOpcode() == Opcodes.ALOAD
          || instruction.getOpcode() == Opcodes.ASTORE
          || listAccesses(instruction, outer, nested).stream()
              .anyMatch(access -> mutableFieldNames.contains(access.name))) {
        return true;
      }
    }
    return followsDup(store);
  }

  private static boolean isStatementEnd(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case Opcodes.PUTSTATIC, Opcodes.ASTORE -> !followsDup(instruction);
      // DUP, requireNonNull and POP check the receiver of a method reference.
      case Opcodes.POP -> !followsDup(instruction.getPrevious());
      default ->
          instruction instanceof MethodInsnNode call
              && call.desc.endsWith(")V")
              && !call.name.equals("<init>");
    };
  }

  private static boolean followsDup(AbstractInsnNode instruction) {
    AbstractInsnNode previous = instruction.getPrevious();
    return previous != null && previous.getOpcode() == Opcodes.DUP;
  }

  private static MethodInsnNode createInitializerCall(ClassNode owner) {
    return new MethodInsnNode(Opcodes.INVOKESTATIC, owner.name, "<clinit>", "()V");
  }

  /** Returns the accesses to fields of {@code nested} that {@code rootInstruction} reaches. */
  private static List<FieldInsnNode> listAccesses(
      AbstractInsnNode rootInstruction, ClassNode outer, ClassNode nested) {
    Map<String, MethodNode> unvisitedMethods = new HashMap<>();
    for (ClassNode owner : List.of(outer, nested)) {
      owner.methods.forEach(
          method -> unvisitedMethods.put(owner.name + '.' + method.name + method.desc, method));
    }
    List<FieldInsnNode> accesses = new ArrayList<>();
    Queue<AbstractInsnNode> instructions = new ArrayDeque<>();
    instructions.add(rootInstruction);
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
