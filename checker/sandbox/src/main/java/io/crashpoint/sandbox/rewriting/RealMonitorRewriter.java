package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.concurrent.PreemptionCalls;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Disables preemption in the {@code synchronized} blocks of an exempted class. A logger calls the
 * library's {@code toString} there, and a thread suspended with that real monitor blocks every run.
 */
final class RealMonitorRewriter extends ClassVisitor {
  private final String className;

  RealMonitorRewriter(ClassVisitor next, String className) {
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
    int newAccess =
        name.equals(KnownDependencies.LAZY_INITIALIZERS.get(className))
            ? access | Opcodes.ACC_SYNCHRONIZED
            : access;
    return new MethodVisitor(
        Opcodes.ASM9, super.visitMethod(newAccess, name, descriptor, signature, exceptions)) {
      @Override
      public void visitInsn(int opcode) {
        if (opcode == Opcodes.MONITORENTER) {
          CallRewriter.emitRuntimeCall(mv, PreemptionCalls.class, "disablePreemption", "()V");
        } else if (opcode == Opcodes.MONITOREXIT) {
          CallRewriter.emitRuntimeCall(mv, PreemptionCalls.class, "enablePreemption", "()V");
        }
        super.visitInsn(opcode);
      }
    };
  }
}
