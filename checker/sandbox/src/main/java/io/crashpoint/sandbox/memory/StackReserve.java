package io.crashpoint.sandbox.memory;

import java.lang.invoke.MethodHandles;
import java.util.function.Consumer;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Overflows the stack early, so that the sandbox's own calls that follow cannot overflow it.
 *
 * <p>A probe is a method with a large, unused frame. Compiled code omits that frame, but HotSpot
 * still tests for its space, which a deoptimization would need. That costs one store for each page.
 */
public final class StackReserve {
  /** Loading a class that a handler names takes about 18 KiB. 32 KiB costs six times as much. */
  private static final int HANDLER_BYTES = 24 * 1024;

  /** Less than {@link #HANDLER_BYTES}, because a {@code finally} block can be suspended. */
  private static final int SUSPENSION_BYTES = 8 * 1024;

  /** Exceeds FreqInlineSize: each compilation that inlined a probe would track all its locals. */
  private static final int PROBE_CODE_BYTES = 400;

  private static final Consumer<Object> HANDLER_PROBE = createProbe(HANDLER_BYTES);
  private static final Consumer<Object> SUSPENSION_PROBE = createProbe(SUSPENSION_BYTES);

  private StackReserve() {}

  /** Throws {@link StackOverflowError} unless the caller's handlers can call the sandbox. */
  public static void reserveForHandlers() {
    HANDLER_PROBE.accept(StackReserve.class);
  }

  /** Throws {@link StackOverflowError} unless the scheduler can suspend the calling thread. */
  public static void reserveForSuspension() {
    SUSPENSION_PROBE.accept(StackReserve.class);
  }

  @SuppressWarnings("unchecked")
  private static Consumer<Object> createProbe(int frameBytes) {
    String superclass = Type.getInternalName(Object.class);
    ClassWriter writer = new ClassWriter(0);
    writer.visit(
        Opcodes.V17,
        Opcodes.ACC_FINAL,
        Type.getInternalName(StackReserve.class) + "Probe",
        null,
        superclass,
        new String[] {Type.getInternalName(Consumer.class)});
    MethodVisitor constructor = writer.visitMethod(0, "<init>", "()V", null, null);
    constructor.visitVarInsn(Opcodes.ALOAD, 0);
    constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, superclass, "<init>", "()V", false);
    constructor.visitInsn(Opcodes.RETURN);
    constructor.visitMaxs(1, 1);
    MethodVisitor probe =
        writer.visitMethod(Opcodes.ACC_PUBLIC, "accept", "(Ljava/lang/Object;)V", null, null);
    for (int index = 0; index < PROBE_CODE_BYTES; index++) {
      probe.visitInsn(Opcodes.NOP);
    }
    // The null check of the argument is the point at which the probe could be deoptimized.
    probe.visitVarInsn(Opcodes.ALOAD, 1);
    probe.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, superclass, "getClass", "()Ljava/lang/Class;", false);
    probe.visitInsn(Opcodes.RETURN);
    probe.visitMaxs(1, frameBytes / Long.BYTES);
    try {
      return (Consumer<Object>)
          MethodHandles.lookup()
              .defineHiddenClass(writer.toByteArray(), true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(
          "cannot define a stack probe with frameBytes=" + frameBytes, exception);
    }
  }
}
