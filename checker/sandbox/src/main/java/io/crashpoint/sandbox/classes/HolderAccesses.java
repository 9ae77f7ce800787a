package io.crashpoint.sandbox.classes;

import io.crashpoint.sandbox.threads.StaticFields;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Creates the instructions that use a generated subclass of {@link StaticFields}. */
public final class HolderAccesses {
  private HolderAccesses() {}

  /** Makes the static {@code access} use the running node's copy of the field. */
  public static void redirectToHolder(
      InsnList instructions, FieldInsnNode access, String className) {
    instructions.insertBefore(access, createGetterCall(className));
    boolean isRead = access.getOpcode() == Opcodes.GETSTATIC;
    if (!isRead) {
      // value, holder -> holder, value
      boolean isWide = Type.getType(access.desc).getSize() == 2;
      instructions.insertBefore(access, new InsnNode(isWide ? Opcodes.DUP_X2 : Opcodes.DUP_X1));
      instructions.insertBefore(access, new InsnNode(Opcodes.POP));
    }
    access.setOpcode(isRead ? Opcodes.GETFIELD : Opcodes.PUTFIELD);
    access.owner = className + StaticFields.NAME_SUFFIX;
  }

  /** Returns code that initializes each of {@code classNames} in the running node. */
  public static InsnList createInitialization(List<String> classNames) {
    InsnList instructions = new InsnList();
    for (String name : classNames) {
      instructions.add(createGetterCall(name));
      instructions.add(new InsnNode(Opcodes.POP));
    }
    return instructions;
  }

  public static MethodInsnNode createGetterCall(String className) {
    String holder = className + StaticFields.NAME_SUFFIX;
    return new MethodInsnNode(
        Opcodes.INVOKESTATIC, holder, StaticFields.GETTER, "()L" + holder + ";");
  }
}
