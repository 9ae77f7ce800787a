package io.crashpoint.sandbox.instrumentation;

import io.crashpoint.sandbox.ordering.PortableText;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Redirects the conversions of objects, which may be lambdas, to {@link PortableText}. */
public final class TextRewriter extends ClassVisitor {
  private static final String RUNTIME_CLASS = Type.getInternalName(PortableText.class);
  private static final String STRING = "Ljava/lang/String;";
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final Pattern CONVERSIONS =
      Pattern.compile(
          "java/(lang/String\\.valueOf|lang/String(Builder|Buffer)\\.append|util/Objects\\.toString)\\("
              + OBJECT
              + "\\).*");
  private static final Pattern PORTABLE_TYPES =
      Pattern.compile("[ZBCSIJFD]|\\[.*|Ljava/lang/(String|Integer|Long|Boolean);");

  public TextRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new ConversionVisitor(
        super.visitMethod(access, name, descriptor, signature, exceptions));
  }

  private static final class ConversionVisitor extends MethodVisitor {
    ConversionVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      boolean isToString = name.equals("toString");
      if (isToString
          && descriptor.equals("()" + STRING)
          && (opcode == Opcodes.INVOKEINTERFACE
              || (opcode == Opcodes.INVOKEVIRTUAL && owner.equals("java/lang/Object")))) {
        // The call stays, so that a null receiver gets the JVM's exception.
        super.visitInsn(Opcodes.DUP);
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            RUNTIME_CLASS,
            "correctText",
            "(" + OBJECT + STRING + ")" + STRING,
            false);
      } else if ((isToString || name.equals("append") || name.equals("valueOf"))
          && CONVERSIONS.matcher(owner + '.' + name + descriptor).matches()) {
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC, RUNTIME_CLASS, "formatValue", "(" + OBJECT + ")" + STRING, false);
        if (name.equals("append")) {
          super.visitMethodInsn(
              opcode, owner, name, "(" + STRING + ")" + Type.getReturnType(descriptor), false);
        }
      } else {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      }
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      boolean needsConversion =
          bootstrap.getName().equals("makeConcatWithConstants")
              && bootstrap.getOwner().equals("java/lang/invoke/StringConcatFactory")
              && !Arrays.stream(Type.getArgumentTypes(descriptor))
                  .allMatch(type -> PORTABLE_TYPES.matcher(type.getDescriptor()).matches());
      super.visitInvokeDynamicInsn(
          name,
          descriptor,
          needsConversion
              ? new Handle(
                  Opcodes.H_INVOKESTATIC,
                  RUNTIME_CLASS,
                  bootstrap.getName(),
                  bootstrap.getDesc(),
                  false)
              : bootstrap,
          arguments);
    }
  }
}
