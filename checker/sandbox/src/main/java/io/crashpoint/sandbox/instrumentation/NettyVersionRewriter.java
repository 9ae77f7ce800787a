package io.crashpoint.sandbox.instrumentation;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Makes Netty, shaded or not, behave as on Java 17. On Java 25 it allocates native memory that only
 * an explicit release frees, and a killed node releases nothing.
 */
public final class NettyVersionRewriter extends ClassVisitor {
  private static final int JAVA_VERSION = 17;

  private NettyVersionRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  /** Returns {@code next} unless {@code className} names the class that detects the version. */
  public static ClassVisitor wrapIfNeeded(ClassVisitor next, String className) {
    return className.endsWith("netty.util.internal.PlatformDependent0")
        ? new NettyVersionRewriter(next)
        : next;
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor code = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (!(name + descriptor).equals("javaVersion0()I")) {
      return code;
    }
    code.visitCode();
    code.visitIntInsn(Opcodes.BIPUSH, JAVA_VERSION);
    code.visitInsn(Opcodes.IRETURN);
    code.visitMaxs(1, 0);
    code.visitEnd();
    return null;
  }
}
