package io.crashpoint.sandbox.classes;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Reduces a class file to its outline: its declarations, its static initializer and, in an enum,
 * its constructors and private methods. The rewriting of one class reads only the outlines of
 * others, so a changed method body affects no other class.
 */
public final class ClassOutline extends ClassVisitor {
  private final boolean isEnum;

  private ClassOutline(ClassVisitor next, boolean isEnum) {
    super(Opcodes.ASM9, next);
    this.isEnum = isEnum;
  }

  /** Returns {@code classFile} without debug information and without the code of its methods. */
  public static byte[] createOutline(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    ClassReader reader = new ClassReader(classFile);
    reader.accept(
        new ClassOutline(writer, (reader.getAccess() & Opcodes.ACC_ENUM) != 0),
        ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return writer.toByteArray();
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
            || (isEnum && (name.equals("<init>") || (access & Opcodes.ACC_PRIVATE) != 0))
        ? method
        : null;
  }
}
