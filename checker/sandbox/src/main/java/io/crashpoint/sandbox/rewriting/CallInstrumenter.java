package io.crashpoint.sandbox.rewriting;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds instructions around some calls. It applies to exempted classes too. */
abstract class CallInstrumenter extends ClassVisitor {
  CallInstrumenter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  abstract boolean instrumentsCall(MethodInsnNode call);

  /** Emits what replaces {@code call}. The local variables from {@code freeSlot} on are unused. */
  abstract void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot);

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        for (AbstractInsnNode instruction : instructions.toArray()) {
          if (instruction instanceof MethodInsnNode call && instrumentsCall(call)) {
            MethodNode replacement = new MethodNode(Opcodes.ASM9);
            emitCall(call, replacement, maxLocals);
            instructions.insert(call, replacement.instructions);
            instructions.remove(call);
          }
        }
        accept(next);
      }
    };
  }

  /** Moves the arguments of {@code call} from the stack to local variables; returns their slots. */
  static int[] storeArguments(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    Type[] types = Type.getArgumentTypes(call.desc);
    int[] slots = new int[types.length];
    int slot = freeSlot;
    for (int index = types.length - 1; index >= 0; index--) {
      slots[index] = slot;
      next.visitVarInsn(types[index].getOpcode(Opcodes.ISTORE), slot);
      slot += types[index].getSize();
    }
    return slots;
  }

  static void loadArguments(MethodInsnNode call, MethodVisitor next, int[] slots) {
    Type[] types = Type.getArgumentTypes(call.desc);
    for (int index = 0; index < types.length; index++) {
      next.visitVarInsn(types[index].getOpcode(Opcodes.ILOAD), slots[index]);
    }
  }
}
