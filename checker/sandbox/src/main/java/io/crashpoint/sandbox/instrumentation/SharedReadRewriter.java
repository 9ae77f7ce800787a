package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.runtime.Loops;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Passes each object that is read from a dependency's static field to {@link Loops}. */
public final class SharedReadRewriter extends ClassVisitor {
  private static final Pattern JDK_OWNERS =
      Pattern.compile("(java|javax|jdk|sun|simulated|io/crashpoint/sandbox)/");

  /** These types are constant or ignored, or {@link SharedUpdateRewriter} counts their updates. */
  private static final Pattern IGNORED_TYPES =
      Pattern.compile(
          ".|Ljava/lang/(String|Class|invoke/.*);|.*/(Logger|Unsafe|AtomicInteger|AtomicLong|LongAdder);");

  private final Predicate<String> isDependency;
  private final Set<String> largeMethods;

  /** {@code isDependency} tests an internal name. {@code largeMethods} are left unchanged. */
  public SharedReadRewriter(
      ClassVisitor next, Predicate<String> isDependency, Set<String> largeMethods) {
    super(Opcodes.ASM9, next);
    this.isDependency = isDependency;
    this.largeMethods = largeMethods;
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (name.equals("<clinit>") || largeMethods.contains(name)) {
      return next;
    }
    return new MethodVisitor(Opcodes.ASM9, next) {
      @Override
      public void visitFieldInsn(int opcode, String owner, String field, String type) {
        super.visitFieldInsn(opcode, owner, field, type);
        if (opcode == Opcodes.GETSTATIC
            && !field.startsWith("$")
            && !IGNORED_TYPES.matcher(type).matches()
            && !JDK_OWNERS.matcher(owner).lookingAt()
            && isDependency.test(owner)) {
          super.visitInsn(Opcodes.DUP);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC,
              Type.getInternalName(Loops.class),
              "noteSharedRead",
              "(Ljava/lang/Object;)V",
              false);
        }
      }
    };
  }
}
