package io.crashpoint.sandbox.classes;

import io.crashpoint.sandbox.runtime.Escapes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Recognizes the nested class in which the constants of an enum register themselves, because a
 * constructor cannot use the enum's own static fields. The fields that they use are shared like the
 * enum.
 */
public final class EnumRegistries {
  private static final String COMPARATOR = "Ljava/util/Comparator;";

  private EnumRegistries() {}

  /**
   * Returns the internal name of the class around {@code name}, or {@code name} at the top level.
   */
  public static String getOuterName(String name) {
    int separatorIndex = name.lastIndexOf('$');
    return separatorIndex < 0 ? name : name.substring(0, separatorIndex);
  }

  /**
   * The static fields that all nodes share.
   *
   * @param isUsedByHelper whether a method that the static initializer calls accesses one of them,
   *     so that no node can repeat that initializer
   */
  public record SharedFields(Set<String> names, boolean isUsedByHelper) {
    public static final SharedFields NONE = new SharedFields(Set.of(), false);
  }

  /**
   * Returns those of the static fields {@code mutableFieldNames} that all nodes share, because
   * {@code nested} is nested in an enum whose initialization accesses them or their aliases.
   */
  public static SharedFields findSharedFields(
      ClassNode nested,
      List<String> mutableFieldNames,
      ClassFiles classFiles,
      Predicate<String> isImmutableType) {
    ClassReader reader = classFiles.readOutline(getOuterName(nested.name));
    if (reader == null || (reader.getAccess() & Opcodes.ACC_ENUM) == 0) {
      return SharedFields.NONE;
    }
    ClassNode outer = new ClassNode();
    reader.accept(outer, 0);
    Set<String> accessedNames =
        listAccesses(createInitializerCall(outer), outer, nested).stream()
            .map(access -> access.name)
            .collect(Collectors.toSet());
    Set<String> sharedNames =
        findAliases(accessedNames, outer, nested, isImmutableType).stream()
            .filter(mutableFieldNames::contains)
            .collect(Collectors.toSet());
    List<AbstractInsnNode> instructions =
        nested.methods.stream()
            .filter(method -> method.name.equals("<clinit>"))
            .flatMap(method -> Stream.of(method.instructions.toArray()))
            .toList();
    // The enum's constructors are such methods too. They would not fill a node's private copy.
    boolean isReadAfterEnum =
        instructions.stream()
            .dropWhile(
                instruction ->
                    !(instruction instanceof MethodInsnNode call && call.owner.equals(outer.name))
                        && !(instruction instanceof FieldInsnNode field
                            && field.owner.equals(outer.name)))
            .anyMatch(
                instruction ->
                    instruction instanceof FieldInsnNode field
                        && field.getOpcode() == Opcodes.GETSTATIC
                        && field.owner.equals(nested.name)
                        && sharedNames.contains(field.name));
    boolean isUsedByHelper =
        isReadAfterEnum
            || instructions.stream()
                .filter(instruction -> !(instruction instanceof FieldInsnNode))
                .filter(instruction -> !isUncalledLambda(instruction, outer, nested))
                .flatMap(instruction -> listAccesses(instruction, outer, nested).stream())
                .anyMatch(access -> sharedNames.contains(access.name));
    return new SharedFields(sharedNames, isUsedByHelper);
  }

  /**
   * Returns {@code fieldNames} with their aliases. A comparator does not link the collections that
   * it orders, but is an alias itself if it is linked with nothing else.
   */
  private static Set<String> findAliases(
      Set<String> fieldNames,
      ClassNode outer,
      ClassNode nested,
      Predicate<String> isImmutableType) {
    Map<String, MethodNode> methods = indexMethods(outer, nested);
    Set<String> aliases =
        new FieldAliases(nested.name, methods, isImmutableType.or(COMPARATOR::equals))
            .findAliases(fieldNames);
    Set<String> linkedNames =
        new FieldAliases(nested.name, methods, isImmutableType).findAliases(fieldNames);
    boolean addsOnlyComparators =
        nested.fields.stream()
            .filter(field -> linkedNames.contains(field.name) && !aliases.contains(field.name))
            .allMatch(
                field -> field.desc.equals(COMPARATOR) && (field.access & Opcodes.ACC_FINAL) != 0);
    return addsOnlyComparators ? linkedNames : aliases;
  }

  /**
   * Returns whether the value of {@code load} is the receiver of a method reference that becomes a
   * comparator, as in {@code Comparator.comparing(RANKS::get)}.
   */
  private static boolean isCapturedByComparator(AbstractInsnNode load, String descriptor) {
    AbstractInsnNode next = load.getNext();
    while (next.getOpcode() == Opcodes.DUP
        || next.getOpcode() == Opcodes.POP
        || next.getOpcode() < 0
        || (next instanceof MethodInsnNode call && call.name.equals("requireNonNull"))) {
      next = next.getNext();
    }
    if (!(next instanceof InvokeDynamicInsnNode reference)
        || !reference.desc.startsWith("(" + descriptor + ")")) {
      return false;
    }
    do {
      next = next.getNext();
    } while (next.getOpcode() < 0);
    return reference.desc.endsWith(COMPARATOR)
        || (next instanceof MethodInsnNode factory && factory.desc.endsWith(COMPARATOR));
  }

  /**
   * Returns whether {@code instruction} creates a lambda for a field that the initializer of {@code
   * nested} never reads.
   */
  private static boolean isUncalledLambda(
      AbstractInsnNode instruction, ClassNode outer, ClassNode nested) {
    return instruction instanceof InvokeDynamicInsnNode
        && instruction.getNext() instanceof FieldInsnNode store
        && store.getOpcode() == Opcodes.PUTSTATIC
        && store.owner.equals(nested.name)
        && listAccesses(createInitializerCall(nested), outer, nested).stream()
            .noneMatch(
                access ->
                    access.getOpcode() == Opcodes.GETSTATIC && access.name.equals(store.name));
  }

  /**
   * Returns a copy of the static {@code initializer} of {@code className}, which runs once. Each
   * node runs the original, or reports an escape if that would access {@code sharedFields}.
   */
  public static MethodNode splitInitializer(
      String className, MethodNode initializer, SharedFields sharedFields) {
    MethodNode copy =
        new MethodNode(initializer.access, initializer.name, initializer.desc, null, null);
    initializer.accept(copy);
    // A node's initializer gets its own copies of the shared fields, which no other method uses.
    // A comparator only reads, and outlives the initializer, so it gets the original.
    List<FieldInsnNode> accesses =
        Stream.of(initializer.instructions.toArray())
            .filter(FieldInsnNode.class::isInstance)
            .map(FieldInsnNode.class::cast)
            .filter(access -> access.owner.equals(className))
            .filter(access -> sharedFields.names().contains(access.name))
            .toList();
    accesses.forEach(access -> replaceCapturedVariable(initializer.instructions, access));
    for (FieldInsnNode access : accesses) {
      if (access.getOpcode() != Opcodes.GETSTATIC || !isCapturedByComparator(access, access.desc)) {
        HolderAccesses.redirectToHolder(initializer.instructions, access, className);
      }
    }
    if (sharedFields.isUsedByHelper()) {
      MethodNode escape = new MethodNode(Opcodes.ASM9);
      escape.visitLdcInsn(
          ("the initializer of %s calls a method that uses %s, which all nodes share with the enum;"
                  + " move its other static fields to another class, or list it in sharedClasses if they never change")
              .formatted(className.replace('/', '.'), new TreeSet<>(sharedFields.names())));
      escape.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(Escapes.class),
          "reportEscape",
          "(Ljava/lang/String;)V",
          false);
      initializer.instructions.insert(escape.instructions);
    }
    return copy;
  }

  /** Gives the field of {@code access} to each comparator that captures a local copy of it. */
  private static void replaceCapturedVariable(InsnList instructions, FieldInsnNode access) {
    boolean isStore = access.getOpcode() == Opcodes.PUTSTATIC;
    if ((isStore ? access.getPrevious() : access.getNext()) instanceof VarInsnNode copy
        && copy.getOpcode() == (isStore ? Opcodes.ALOAD : Opcodes.ASTORE)
        && Stream.of(instructions.toArray())
                .filter(other -> other.getOpcode() == Opcodes.ASTORE)
                .filter(store -> ((VarInsnNode) store).var == copy.var)
                .count()
            == 1) {
      for (AbstractInsnNode instruction : instructions.toArray()) {
        if (instruction instanceof VarInsnNode load
            && load.getOpcode() == Opcodes.ALOAD
            && load.var == copy.var
            && isCapturedByComparator(load, access.desc)) {
          instructions.set(
              load, new FieldInsnNode(Opcodes.GETSTATIC, access.owner, access.name, access.desc));
        }
      }
    }
  }

  private static Map<String, MethodNode> indexMethods(ClassNode outer, ClassNode nested) {
    Map<String, MethodNode> methods = new HashMap<>();
    for (ClassNode owner : List.of(outer, nested)) {
      owner.methods.forEach(
          method -> methods.put(owner.name + '.' + method.name + method.desc, method));
    }
    return methods;
  }

  private static MethodInsnNode createInitializerCall(ClassNode owner) {
    return new MethodInsnNode(Opcodes.INVOKESTATIC, owner.name, "<clinit>", "()V");
  }

  /** Returns the accesses to fields of {@code nested} that {@code rootInstruction} reaches. */
  private static List<FieldInsnNode> listAccesses(
      AbstractInsnNode rootInstruction, ClassNode outer, ClassNode nested) {
    Map<String, MethodNode> unvisitedMethods = indexMethods(outer, nested);
    List<FieldInsnNode> accesses = new ArrayList<>();
    Queue<AbstractInsnNode> instructions = new ArrayDeque<>();
    instructions.add(rootInstruction);
    while (!instructions.isEmpty()) {
      AbstractInsnNode instruction = instructions.remove();
      if (instruction instanceof MethodInsnNode call) {
        MethodNode callee = unvisitedMethods.remove(call.owner + '.' + call.name + call.desc);
        if (callee != null) {
          callee.instructions.forEach(instructions::add);
        } else if (call.name.equals("<init>")
            && getOuterName(call.owner).equals(outer.name)
            && !call.owner.equals(outer.name)) {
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
