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

/** Passes to {@link Loops} what is read from shared static fields and from native memory. */
public final class SharedReadRewriter extends ClassVisitor {
  private static final Pattern JDK_OWNERS =
      Pattern.compile("(java|javax|jdk|sun|simulated|io/crashpoint/sandbox)/");

  /** These types are constant or ignored, or {@link SharedUpdateRewriter} counts their updates. */
  private static final Pattern IGNORED_TYPES =
      Pattern.compile(
          ".|Ljava/lang/(String|Class|invoke/.*);|.*/(Logger|Unsafe|AtomicInteger|AtomicLong|LongAdder);");

  /** The calls that can read native memory, as owner, name and descriptor. */
  private static final Pattern NATIVE_READS =
      Pattern.compile(
          "sun/misc/Unsafe\\.get.*\\).|java/lang/foreign/MemorySegment\\.get.*\\)."
              + "|java/lang/invoke/VarHandle\\.get\\w*\\(Ljava/lang/foreign/MemorySegment;.*"
              + "|java/lang/(reflect/Method|invoke/MethodHandle)\\.invoke.*");

  private final Predicate<String> isDependency;
  private final Predicate<String> hasSharedFields;
  private final Set<String> largeMethods;

  /**
   * Both predicates test an internal name. {@code hasSharedFields} selects the classes of the
   * library and the adapter whose static fields no node owns. {@code largeMethods} are left
   * unchanged.
   */
  public SharedReadRewriter(
      ClassVisitor next,
      Predicate<String> isDependency,
      Predicate<String> hasSharedFields,
      Set<String> largeMethods) {
    super(Opcodes.ASM9, next);
    this.isDependency = isDependency;
    this.hasSharedFields = hasSharedFields;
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
        if (opcode != Opcodes.GETSTATIC
            || (field.startsWith("$") && !field.equals("$VALUES"))
            || JDK_OWNERS.matcher(owner).lookingAt()) {
          return;
        }
        if (isDependency.test(owner)
            ? !IGNORED_TYPES.matcher(type).matches()
            : hasSharedFields.test(owner)) {
          emitReport(
              next, type.length() == 1 ? "noteReadValue" : "noteSharedRead", Type.getType(type));
        }
      }

      @Override
      public void visitMethodInsn(
          int opcode, String owner, String method, String type, boolean isInterface) {
        super.visitMethodInsn(opcode, owner, method, type, isInterface);
        if ((owner.startsWith("java/lang/") || owner.startsWith("sun/"))
            && !type.endsWith(")V")
            && NATIVE_READS.matcher(owner + '.' + method + type).matches()) {
          emitReport(next, "noteReadValue", Type.getReturnType(type));
        }
      }
    };
  }

  /** Passes a copy of the value of {@code type} on the stack to the method {@code hookName}. */
  private static void emitReport(MethodVisitor next, String hookName, Type type) {
    next.visitInsn(type.getSize() == 2 ? Opcodes.DUP2 : Opcodes.DUP);
    String descriptor =
        switch (type.getSort()) {
          case Type.OBJECT, Type.ARRAY -> "(Ljava/lang/Object;)V";
          case Type.FLOAT, Type.DOUBLE -> "(D)V";
          default -> "(J)V";
        };
    if (type.getSort() < Type.ARRAY && type.getSize() == 1) {
      next.visitInsn(type.getSort() == Type.FLOAT ? Opcodes.F2D : Opcodes.I2L);
    }
    next.visitMethodInsn(
        Opcodes.INVOKESTATIC, Type.getInternalName(Loops.class), hookName, descriptor, false);
  }
}
