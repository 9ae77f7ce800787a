package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.runtime.ConsoleStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Redirects standard output and error to {@link ConsoleStream}, in exempted classes too. */
final class ConsoleRewriter extends ClassVisitor {
  private static final String STREAM = "Ljava/io/PrintStream;";

  private final ClassHierarchy hierarchy;

  ConsoleRewriter(ClassVisitor next, ClassHierarchy hierarchy) {
    super(Opcodes.ASM9, next);
    this.hierarchy = hierarchy;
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
      public void visitMethodInsn(
          int opcode, String owner, String method, String type, boolean isInterface) {
        // In the JDK, only Throwable and its subclasses have a method of this name.
        if (opcode == Opcodes.INVOKEVIRTUAL
            && method.equals("printStackTrace")
            && type.equals("()V")
            && !hierarchy.isTargetClass(hierarchy.findDeclaringClass(owner, method, type))) {
          CallRewriter.emitRuntimeCall(mv, ConsoleStream.class, "getStream", "()" + STREAM);
          super.visitMethodInsn(opcode, owner, method, "(" + STREAM + ")V", false);
        } else {
          super.visitMethodInsn(opcode, owner, method, type, isInterface);
        }
      }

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
