package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.classes.RecordMethodExpander;
import io.crashpoint.sandbox.ordering.HashCodes;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Gives a deterministic {@code hashCode} to a record, and to a class that extends {@link Object}
 * and does not override it; see {@link HashCodes}.
 */
final class HashCodeRewriter extends ClassVisitor {
  private static final String FIELD_NAME = "crashpoint$hashCode";

  private final String className;
  private final boolean needsField;
  private final boolean isSeeded;

  /** {@code isSeeded} says whether the hash codes depend on the run's seed. */
  HashCodeRewriter(
      ClassVisitor next, ClassReader reader, ClassHierarchy hierarchy, boolean isSeeded) {
    super(Opcodes.ASM9, new RecordMethodExpander(next, HashCodes.class));
    this.isSeeded = isSeeded;
    className = reader.getClassName();
    needsField =
        (reader.getAccess() & Opcodes.ACC_INTERFACE) == 0
            && reader.getSuperName().equals("java/lang/Object")
            && !hierarchy.findDeclaringClass(className, "hashCode", "()I").equals(className);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (!needsField || !name.equals("<init>")) {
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
    if (needsField) {
      addHashCode();
    }
    super.visitEnd();
  }

  private void addHashCode() {
    int fieldAccess = Opcodes.ACC_PRIVATE | Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC;
    super.visitField(fieldAccess, FIELD_NAME, "I", null, null).visitEnd();
    MethodVisitor method = super.visitMethod(Opcodes.ACC_PUBLIC, "hashCode", "()I", null, null);
    method.visitCode();
    // return this.field = HashCodes.ensureHashCode(this, this.field, isSeeded);
    method.visitVarInsn(Opcodes.ALOAD, 0);
    method.visitInsn(Opcodes.DUP);
    method.visitInsn(Opcodes.DUP);
    method.visitFieldInsn(Opcodes.GETFIELD, className, FIELD_NAME, "I");
    method.visitInsn(isSeeded ? Opcodes.ICONST_1 : Opcodes.ICONST_0);
    CallRewriter.emitRuntimeCall(
        method, HashCodes.class, "ensureHashCode", "(Ljava/lang/Object;IZ)I");
    method.visitInsn(Opcodes.DUP_X1);
    method.visitFieldInsn(Opcodes.PUTFIELD, className, FIELD_NAME, "I");
    method.visitInsn(Opcodes.IRETURN);
    method.visitMaxs(0, 0);
    method.visitEnd();
  }
}
