package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Calls {@link Sandbox#countSharedUpdate} at each assignment of a static field of a dependency, and
 * at each update of a static atomic counter.
 */
public final class SharedUpdateRewriter extends ClassVisitor {
  private static final Pattern COUNTER_TYPES =
      Pattern.compile(".*java/util/concurrent/atomic/(AtomicInteger|AtomicLong|LongAdder);");
  private static final Pattern READING_METHODS =
      Pattern.compile("get(Plain|Opaque|Acquire)?|sum|\\w+Value|toString|<init>");

  public SharedUpdateRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (name.equals("<clinit>")) {
      return next;
    }
    return new MethodVisitor(Opcodes.ASM9, next) {
      private boolean hasLoadedCounter;

      @Override
      public void visitFieldInsn(int opcode, String owner, String fieldName, String type) {
        if (opcode == Opcodes.PUTSTATIC) {
          emitCount();
        }
        hasLoadedCounter |= opcode == Opcodes.GETSTATIC && COUNTER_TYPES.matcher(type).matches();
        super.visitFieldInsn(opcode, owner, fieldName, type);
      }

      @Override
      public void visitMethodInsn(
          int opcode, String owner, String methodName, String type, boolean isInterface) {
        if (hasLoadedCounter
            && COUNTER_TYPES.matcher(owner + ';').matches()
            && !READING_METHODS.matcher(methodName).matches()) {
          emitCount();
        }
        super.visitMethodInsn(opcode, owner, methodName, type, isInterface);
      }

      private void emitCount() {
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(Sandbox.class),
            "countSharedUpdate",
            "()V",
            false);
      }
    };
  }
}
