package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.MappedFiles;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks each access to a byte buffer, which may map a range beyond the end of its file. */
final class MappedAccessChecks {
  private static final String BUFFER = "Ljava/nio/ByteBuffer;";

  private MappedAccessChecks() {}

  /** Returns whether {@code call} reads the bytes of a byte buffer. */
  static boolean isLoad(MethodInsnNode call) {
    return readsArgument(call)
        || (isByteBufferCall(call) && call.name.matches("get(Char|Short|Int|Long|Float|Double)?"));
  }

  private static boolean isByteBufferCall(MethodInsnNode call) {
    return call.owner.startsWith("java/nio/") && call.owner.endsWith("ByteBuffer");
  }

  /** Matches {@code ByteBuffer.put}, the checksums, the digests and the decoders. */
  private static boolean readsArgument(MethodInsnNode call) {
    return call.owner.startsWith("java/")
        && call.desc.startsWith("(" + BUFFER + ")")
        && call.name.matches("put|update|decode");
  }

  /**
   * Emits the check of a load or a store. The receiver of {@code call} is on the stack, and its
   * arguments are in {@code slots}.
   */
  static void emitCheck(MethodInsnNode call, MethodVisitor next, int[] slots) {
    Type[] types = Type.getArgumentTypes(call.desc);
    if (readsArgument(call)) {
      next.visitVarInsn(Opcodes.ALOAD, slots[0]);
      emitHook(next, "");
    }
    if (isByteBufferCall(call) && !call.name.equals("compact")) {
      boolean isAbsolute = isAbsolute(call);
      next.visitInsn(Opcodes.DUP);
      if (isAbsolute) {
        next.visitVarInsn(Opcodes.ILOAD, slots[0]);
      }
      emitLength(call, next, types, slots);
      emitHook(next, isAbsolute ? "II" : "I");
    }
  }

  /** Returns whether the first argument of a load or a store is an index. */
  static boolean isAbsolute(MethodInsnNode call) {
    return call.desc.startsWith("(I")
        && !(call.name.equals("putInt") && call.desc.startsWith("(I)"));
  }

  /** Pushes the byte count of an access, whose arguments have {@code types}. */
  static void emitLength(MethodInsnNode call, MethodVisitor next, Type[] types, int[] slots) {
    int valueIndex = isAbsolute(call) ? 1 : 0;
    Type valueType = valueIndex < types.length ? types[valueIndex] : Type.getReturnType(call.desc);
    if (types.length > valueIndex + 1) {
      next.visitVarInsn(Opcodes.ILOAD, slots[types.length - 1]);
    } else if (valueType.getSort() == Type.ARRAY) {
      next.visitVarInsn(Opcodes.ALOAD, slots[valueIndex]);
      next.visitInsn(Opcodes.ARRAYLENGTH);
    } else if (valueType.getSort() == Type.OBJECT) {
      next.visitVarInsn(Opcodes.ALOAD, slots[valueIndex]);
      next.visitMethodInsn(Opcodes.INVOKEVIRTUAL, "java/nio/Buffer", "remaining", "()I", false);
    } else {
      next.visitIntInsn(
          Opcodes.BIPUSH,
          switch (valueType.getSort()) {
            case Type.BYTE -> Byte.BYTES;
            case Type.SHORT, Type.CHAR -> Short.BYTES;
            default -> Integer.BYTES * valueType.getSize();
          });
    }
  }

  private static void emitHook(MethodVisitor next, String rangeDescriptor) {
    CallRewriter.emitRuntimeCall(
        next, MappedFiles.class, "checkAccess", "(" + BUFFER + rangeDescriptor + ")V");
  }
}
