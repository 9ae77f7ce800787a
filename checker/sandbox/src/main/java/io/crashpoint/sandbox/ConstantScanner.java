package io.crashpoint.sandbox;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Collects the integer constants of bytecode that may bound a size or a count: the operands of
 * comparisons, remainders and allocations, and all round numbers, which often reach their
 * comparison through a field or a parameter.
 */
final class ConstantScanner extends ClassVisitor {
  private static final long MIN_CONSTANT = 16;
  private static final Set<String> BOUNDING_METHODS =
      Set.of("min", "max", "compare", "allocate", "allocateDirect");

  private final SortedSet<Long> constants = new TreeSet<>();

  ConstantScanner() {
    super(Opcodes.ASM9);
  }

  void scanClass(ClassReader reader) {
    reader.accept(this, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
  }

  List<Long> listConstants() {
    return List.copyOf(constants);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new OperandVisitor();
  }

  private final class OperandVisitor extends MethodVisitor {
    /** The last constant that no operation has consumed, or 0. */
    private long operand;

    OperandVisitor() {
      super(Opcodes.ASM9);
    }

    @Override
    public void visitLdcInsn(Object value) {
      if (value instanceof Integer || value instanceof Long) {
        pushConstant(((Number) value).longValue());
      }
    }

    @Override
    public void visitIntInsn(int opcode, int value) {
      if (opcode == Opcodes.NEWARRAY) {
        consumeOperand(true);
      } else {
        pushConstant(value);
      }
    }

    @Override
    public void visitInsn(int opcode) {
      consumeOperand(opcode == Opcodes.LCMP || opcode == Opcodes.IREM || opcode == Opcodes.LREM);
    }

    @Override
    public void visitJumpInsn(int opcode, Label label) {
      consumeOperand(opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ICMPLE);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      consumeOperand(BOUNDING_METHODS.contains(name));
    }

    private void pushConstant(long value) {
      operand = value;
      if (value > 0 && (value % 256 == 0 || value % 1000 == 0)) {
        constants.add(value);
      }
    }

    private void consumeOperand(boolean bounding) {
      if (bounding && operand >= MIN_CONSTANT) {
        constants.add(operand);
      }
      operand = 0;
    }
  }
}
