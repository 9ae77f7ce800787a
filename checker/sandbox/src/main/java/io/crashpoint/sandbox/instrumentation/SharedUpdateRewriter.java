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
 * at each use of a static atomic counter.
 */
public final class SharedUpdateRewriter extends ClassVisitor {
  private static final Pattern COUNTER_TYPES =
      Pattern.compile(".*java/util/concurrent/atomic/(AtomicInteger|AtomicLong|LongAdder);");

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
      @Override
      public void visitFieldInsn(int opcode, String owner, String fieldName, String type) {
        if (opcode == Opcodes.PUTSTATIC
            || (opcode == Opcodes.GETSTATIC && COUNTER_TYPES.matcher(type).matches())) {
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC,
              Type.getInternalName(Sandbox.class),
              "countSharedUpdate",
              "()V",
              false);
        }
        super.visitFieldInsn(opcode, owner, fieldName, type);
      }
    };
  }
}
