package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Calls {@link Sandbox#countSharedUpdate} at each assignment of a static field of a dependency, and
 * at each possible update of a static atomic counter.
 */
public final class SharedUpdateRewriter extends ClassVisitor {
  private static final Pattern COUNTER_TYPES =
      Pattern.compile(".*java/util/concurrent/atomic/(AtomicInteger|AtomicLong|LongAdder);");
  private static final Pattern READING_METHODS =
      Pattern.compile("get(Plain|Opaque|Acquire)?|sum|\\w+Value|toString");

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
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        for (AbstractInsnNode instruction : instructions.toArray()) {
          if (instruction instanceof FieldInsnNode field && mayUpdate(field)) {
            instructions.insertBefore(
                field,
                new MethodInsnNode(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(Sandbox.class),
                    "countSharedUpdate",
                    "()V"));
          }
        }
        accept(next);
      }
    };
  }

  /** Any caller may update a counter that is not read at once. */
  private static boolean mayUpdate(FieldInsnNode field) {
    return field.getOpcode() == Opcodes.PUTSTATIC
        || (field.getOpcode() == Opcodes.GETSTATIC
            && COUNTER_TYPES.matcher(field.desc).matches()
            && !(field.getNext() instanceof MethodInsnNode call
                && call.owner.equals(Type.getType(field.desc).getInternalName())
                && READING_METHODS.matcher(call.name).matches()));
  }
}
