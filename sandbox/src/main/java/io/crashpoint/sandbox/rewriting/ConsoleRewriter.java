package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.runtime.ConsoleStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Redirects standard output and error to {@link ConsoleStream}, in exempted classes too. */
final class ConsoleRewriter extends ClassVisitor {
  private static final String STREAM = "Ljava/io/PrintStream;";

  ConsoleRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new MethodVisitor(
        Opcodes.ASM9, super.visitMethod(access, name, descriptor, signature, exceptions)) {
      @Override
      public void visitFieldInsn(int opcode, String owner, String field, String type) {
        if (owner.equals("java/lang/System") && type.equals(STREAM)) {
          CallRewriter.emitRuntimeCall(mv, ConsoleStream.class, "getStream", "()" + STREAM);
        } else {
          super.visitFieldInsn(opcode, owner, field, type);
        }
      }
    };
  }
}
