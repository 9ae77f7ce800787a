package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.runtime.AssertionCalls;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Connects each {@code assert} statement to {@link AssertionCalls}. The compiler turns one into a
 * read of {@code $assertionsDisabled}, the condition, and the construction of the error.
 */
public final class AssertionRewriter extends ClassVisitor {
  private static final String RUNTIME_CLASS = Type.getInternalName(AssertionCalls.class);

  public AssertionRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new StatementVisitor(super.visitMethod(access, name, descriptor, signature, exceptions));
  }

  private static final class StatementVisitor extends MethodVisitor {
    private boolean isInStatement;

    StatementVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.GETSTATIC && name.equals("$assertionsDisabled")) {
        isInStatement = true;
        super.visitMethodInsn(Opcodes.INVOKESTATIC, RUNTIME_CLASS, "isDisabled", "()Z", false);
      } else {
        super.visitFieldInsn(opcode, owner, name, descriptor);
      }
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean ownerIsInterface) {
      super.visitMethodInsn(opcode, owner, name, descriptor, ownerIsInterface);
      if (isInStatement && name.equals("<init>") && owner.equals("java/lang/AssertionError")) {
        isInStatement = false;
        super.visitInsn(Opcodes.DUP);
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC, RUNTIME_CLASS, "reportFailure", "(L" + owner + ";)V", false);
      }
    }
  }
}
