package io.crashpoint.sandbox.classes;

import io.crashpoint.sandbox.runtime.Loops;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Charges the loop budget for the arrays that the JDK allocates, fills, copies or hashes. */
public final class CopyCosts {
  /** The operands on top of the stack that give an operation's size. */
  private enum SizeOperands {
    COUNT(
        "(I)V",
        "java/(lang/System\\.arraycopy|nio/ByteBuffer\\.allocate|util/Arrays\\.copyOf\\(.*I\\))"
            + "|java/.*\\.(update|put|get|write)\\(I?\\[BII\\)"),
    RANGE("(II)V", "java/util/Arrays\\.(copyOfRange\\(.*II\\)|fill\\(\\[.II)"),
    CONTAINER(
        "(Ljava/lang/Object;)V",
        "\\[.*\\.clone|java/util/Arrays\\.(hashCode|fill\\(\\[..\\))"
            + "|java/.*\\.((update|digest|put|get|write)\\(\\[B|(update|put)\\(Ljava/nio/ByteBuffer;)\\)");

    private final String descriptor;

    /** Matches the start of {@code owner.name(descriptor)}. */
    private final Pattern calls;

    SizeOperands(String descriptor, String calls) {
      this.descriptor = descriptor;
      this.calls = Pattern.compile(calls);
    }
  }

  private CopyCosts() {}

  /** Precedes each such operation in {@code method} with a call of {@link Loops}. */
  public static void insertCharges(MethodNode method) {
    int valueSlot = method.maxLocals;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      SizeOperands operands = findSizeOperands(instruction);
      if (operands == null) {
        continue;
      }
      MethodNode code = new MethodNode(Opcodes.ASM9);
      // The value of a fill lies above the operands that give its size.
      Type valueType =
          instruction instanceof MethodInsnNode call && call.name.equals("fill")
              ? Type.getArgumentTypes(call.desc)[0].getElementType()
              : null;
      if (valueType != null) {
        method.maxLocals = valueSlot + 2;
        code.visitVarInsn(valueType.getOpcode(Opcodes.ISTORE), valueSlot);
      }
      code.visitInsn(operands == SizeOperands.RANGE ? Opcodes.DUP2 : Opcodes.DUP);
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(Loops.class),
          "chargeCopy",
          operands.descriptor,
          false);
      if (valueType != null) {
        code.visitVarInsn(valueType.getOpcode(Opcodes.ILOAD), valueSlot);
      }
      method.instructions.insertBefore(instruction, code.instructions);
    }
  }

  private static @Nullable SizeOperands findSizeOperands(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      String signature = call.owner + '.' + call.name + call.desc;
      for (SizeOperands operands : SizeOperands.values()) {
        if (operands.calls.matcher(signature).lookingAt()) {
          return operands;
        }
      }
    }
    int opcode = instruction.getOpcode();
    return opcode == Opcodes.NEWARRAY || opcode == Opcodes.ANEWARRAY ? SizeOperands.COUNT : null;
  }
}
