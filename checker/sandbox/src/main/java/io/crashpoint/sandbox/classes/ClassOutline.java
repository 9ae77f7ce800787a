package io.crashpoint.sandbox.classes;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Reduces a class file to its outline: its declarations, its static initializer, and the methods
 * that {@link EnumRegistries} follows. Those are the constructors and private methods of an enum,
 * and the methods of a nested class with static state. The rewriting of one class reads only the
 * outlines of others, so a change of any other method body affects no other class.
 */
public final class ClassOutline extends ClassVisitor {
  private final boolean isEnum;
  private final boolean isNested;
  private boolean hasStaticState;

  private ClassOutline(ClassVisitor next, ClassReader reader) {
    super(Opcodes.ASM9, next);
    isEnum = (reader.getAccess() & Opcodes.ACC_ENUM) != 0;
    isNested = reader.getClassName().contains("$");
  }

  /** Returns {@code classFile} without debug information and without the code of its methods. */
  public static byte[] createOutline(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    ClassReader reader = new ClassReader(classFile);
    reader.accept(
        new ClassOutline(writer, reader), ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return writer.toByteArray();
  }

  @Override
  public FieldVisitor visitField(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      @Nullable Object value) {
    hasStaticState |= (access & Opcodes.ACC_STATIC) != 0 && value == null;
    return super.visitField(access, name, descriptor, signature, value);
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor method = super.visitMethod(access, name, descriptor, signature, exceptions);
    return name.equals("<clinit>")
            || (isNested && hasStaticState && !isEnum)
            || (isEnum && (name.equals("<init>") || (access & Opcodes.ACC_PRIVATE) != 0))
        ? method
        : null;
  }
}
