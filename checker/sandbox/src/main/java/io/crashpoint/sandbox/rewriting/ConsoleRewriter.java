package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.runtime.ConsoleStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Redirects the standard streams to {@link ConsoleStream}, in exempted classes too. */
final class ConsoleRewriter extends ClassVisitor {
  private static final String STREAM = "Ljava/io/PrintStream;";
  private static final Map<String, String> GETTERS_BY_FIELD =
      Map.of("in", "getInput", "out", "getOutput", "err", "getErrorOutput");

  private final ClassHierarchy hierarchy;

  ConsoleRewriter(ClassVisitor next, ClassHierarchy hierarchy) {
    super(Opcodes.ASM9, next);
    this.hierarchy = hierarchy;
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new MethodVisitor(
        Opcodes.ASM9, super.visitMethod(access, name, descriptor, signature, exceptions)) {
      @Override
      public void visitMethodInsn(
          int opcode, String owner, String method, String type, boolean isInterface) {
        // In the JDK, only Throwable and its subclasses have a method of this name.
        if (opcode == Opcodes.INVOKEVIRTUAL
            && method.equals("printStackTrace")
            && !hierarchy.isTargetClass(hierarchy.findDeclaringClass(owner, method, type))) {
          boolean hasArgument = !type.equals("()V");
          if (!hasArgument) {
            visitFieldInsn(Opcodes.GETSTATIC, "java/lang/System", "err", STREAM);
          }
          CallRewriter.emitRuntimeCall(
              mv,
              ConsoleStream.class,
              method,
              CallRewriter.prependReceiver(
                  "java/lang/Throwable", hasArgument ? type : "(" + STREAM + ")V"));
        } else {
          super.visitMethodInsn(opcode, owner, method, type, isInterface);
        }
      }

      @Override
      public void visitFieldInsn(int opcode, String owner, String field, String type) {
        String getter = owner.equals("java/lang/System") ? GETTERS_BY_FIELD.get(field) : null;
        if (getter != null) {
          CallRewriter.emitRuntimeCall(mv, ConsoleStream.class, getter, "()" + type);
        } else {
          super.visitFieldInsn(opcode, owner, field, type);
        }
      }
    };
  }
}
