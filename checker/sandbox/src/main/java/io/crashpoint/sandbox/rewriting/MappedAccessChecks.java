package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.MappedFiles;
import java.util.Map;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks each access to a buffer, which may map a range beyond the end of its file. */
final class MappedAccessChecks {
  private static final String BUFFER = "Ljava/nio/ByteBuffer;";
  private static final Map<String, Integer> ELEMENT_BYTES_BY_VIEW =
      Map.of(
          "java/nio/CharBuffer", Character.BYTES,
          "java/nio/ShortBuffer", Short.BYTES,
          "java/nio/IntBuffer", Integer.BYTES,
          "java/nio/LongBuffer", Long.BYTES,
          "java/nio/FloatBuffer", Float.BYTES,
          "java/nio/DoubleBuffer", Double.BYTES);

  private MappedAccessChecks() {}

  /** Returns whether {@code call} reads the content of a buffer. */
  static boolean isLoad(MethodInsnNode call) {
    return readsArgument(call)
        || (isViewAccess(call) && call.name.equals("get"))
        || (isByteBufferCall(call) && call.name.matches("get(Char|Short|Int|Long|Float|Double)?"));
  }

  private static boolean isByteBufferCall(MethodInsnNode call) {
    return call.owner.startsWith("java/nio/") && call.owner.endsWith("ByteBuffer");
  }

  private static boolean isViewAccess(MethodInsnNode call) {
    return ELEMENT_BYTES_BY_VIEW.containsKey(call.owner)
        && call.name.matches("get|put")
        && !call.desc.startsWith("(Ljava/lang/String;");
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
    if (isViewAccess(call) || (isByteBufferCall(call) && !call.name.equals("compact"))) {
      boolean isAbsolute = isAbsolute(call);
      next.visitInsn(Opcodes.DUP);
      if (isAbsolute) {
        next.visitVarInsn(Opcodes.ILOAD, slots[0]);
      }
      emitLength(call, next, types, slots);
      String range = isAbsolute ? "II" : "I";
      if (isViewAccess(call)) {
        next.visitLdcInsn(ELEMENT_BYTES_BY_VIEW.get(call.owner));
        CallRewriter.emitRuntimeCall(
            next, MappedFiles.class, "checkElements", "(Ljava/nio/Buffer;" + range + "I)V");
      } else {
        emitHook(next, range);
      }
    }
  }

  /** Returns whether the first argument of a load or a store is an index. */
  static boolean isAbsolute(MethodInsnNode call) {
    return call.desc.startsWith("(I")
        && !(call.name.startsWith("put") && call.desc.startsWith("(I)"));
  }

  /** Pushes the element count of an access, whose arguments have {@code types}. */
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
    } else if (isViewAccess(call)) {
      next.visitInsn(Opcodes.ICONST_1);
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
