package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.runtime.StaticInitializers;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Brackets each static initializer with calls to {@link StaticInitializers}. */
public final class StaticInitializerRewriter extends ClassVisitor {
  private static final String RUNTIME_CLASS = Type.getInternalName(StaticInitializers.class);

  private final String className;

  public StaticInitializerRewriter(ClassVisitor next, String className) {
    super(Opcodes.ASM9, next);
    this.className = className;
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    return name.equals("<clinit>") ? new InitializerVisitor(next) : next;
  }

  private final class InitializerVisitor extends MethodVisitor {
    private final Label bodyStart = new Label();

    InitializerVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      super.visitLdcInsn(className);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, RUNTIME_CLASS, "enterInitializer", "(Ljava/lang/String;)V", false);
      super.visitLabel(bodyStart);
    }

    @Override
    public void visitInsn(int opcode) {
      if (opcode == Opcodes.RETURN) {
        emitExit();
      }
      super.visitInsn(opcode);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      Label handler = new Label();
      super.visitTryCatchBlock(bodyStart, handler, handler, null);
      super.visitLabel(handler);
      super.visitFrame(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
      emitExit();
      super.visitInsn(Opcodes.ATHROW);
      super.visitMaxs(maxStack, maxLocals);
    }

    private void emitExit() {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, RUNTIME_CLASS, "exitInitializer", "()V", false);
    }
  }
}
