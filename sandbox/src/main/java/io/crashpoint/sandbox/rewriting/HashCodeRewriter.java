package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.ordering.HashCodes;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Gives a class that extends {@link Object} and does not override {@code hashCode} a deterministic
 * one; see {@link HashCodes}.
 */
final class HashCodeRewriter extends ClassVisitor {
  private static final String FIELD_NAME = "crashpoint$hashCode";

  private final String className;

  private HashCodeRewriter(ClassVisitor next, String className) {
    super(Opcodes.ASM9, next);
    this.className = className;
  }

  /** Returns {@code next} if the class in {@code reader} needs no hash code. */
  static ClassVisitor wrapIfNeeded(
      ClassVisitor next, ClassReader reader, ClassHierarchy hierarchy) {
    String className = reader.getClassName();
    boolean needsHashCode =
        (reader.getAccess() & Opcodes.ACC_INTERFACE) == 0
            && reader.getSuperName().equals("java/lang/Object")
            && !hierarchy.findDeclaringClass(className, "hashCode", "()I").equals(className);
    return needsHashCode ? new HashCodeRewriter(next, className) : next;
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (!name.equals("<init>")) {
      return next;
    }
    return new MethodVisitor(Opcodes.ASM9, next) {
      @Override
      public void visitCode() {
        // The verifier allows a constructor to assign its own field before it calls super().
        super.visitCode();
        super.visitVarInsn(Opcodes.ALOAD, 0);
        CallRewriter.emitRuntimeCall(next, HashCodes.class, "createInitialHashCode", "()I");
        super.visitFieldInsn(Opcodes.PUTFIELD, className, FIELD_NAME, "I");
      }
    };
  }

  @Override
  public void visitEnd() {
    int fieldAccess = Opcodes.ACC_PRIVATE | Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC;
    super.visitField(fieldAccess, FIELD_NAME, "I", null, null).visitEnd();
    MethodVisitor method = super.visitMethod(Opcodes.ACC_PUBLIC, "hashCode", "()I", null, null);
    method.visitCode();
    // return this.field = HashCodes.ensureHashCode(this, this.field);
    method.visitVarInsn(Opcodes.ALOAD, 0);
    method.visitInsn(Opcodes.DUP);
    method.visitInsn(Opcodes.DUP);
    method.visitFieldInsn(Opcodes.GETFIELD, className, FIELD_NAME, "I");
    CallRewriter.emitRuntimeCall(
        method, HashCodes.class, "ensureHashCode", "(Ljava/lang/Object;I)I");
    method.visitInsn(Opcodes.DUP_X1);
    method.visitFieldInsn(Opcodes.PUTFIELD, className, FIELD_NAME, "I");
    method.visitInsn(Opcodes.IRETURN);
    method.visitMaxs(0, 0);
    method.visitEnd();
    super.visitEnd();
  }
}
