package io.crashpoint.sandbox.classes;

import java.io.Serializable;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.SerialVersionUIDAdder;

/**
 * Preserves a default {@code serialVersionUID}, which the JDK computes from members that rewriting
 * changes.
 */
public final class SerialVersions {
  private SerialVersions() {}

  /** Returns {@code classFile} with its default version as a field, if serialization uses one. */
  public static byte[] addDefaultVersion(byte[] classFile, ClassFiles classFiles) {
    ClassReader reader = new ClassReader(classFile);
    if ((reader.getAccess() & (Opcodes.ACC_INTERFACE | Opcodes.ACC_ENUM)) != 0
        || "java/lang/Record".equals(reader.getSuperName())
        || !hasSerializableSupertype(reader, classFiles)) {
      return classFile;
    }
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new SerialVersionUIDAdder(Opcodes.ASM9, writer) {
          @Override
          protected void addSVUID(long version) {
            int access =
                Opcodes.ACC_PRIVATE
                    | Opcodes.ACC_STATIC
                    | Opcodes.ACC_FINAL
                    | Opcodes.ACC_SYNTHETIC;
            writer.visitField(access, "serialVersionUID", "J", null, version).visitEnd();
          }
        },
        0);
    return writer.toByteArray();
  }

  private static boolean hasSerializableSupertype(ClassReader reader, ClassFiles classFiles) {
    return Stream.concat(
            Stream.ofNullable(reader.getSuperName()), Stream.of(reader.getInterfaces()))
        .anyMatch(name -> isSerializable(name, classFiles));
  }

  private static boolean isSerializable(String name, ClassFiles classFiles) {
    if (!name.startsWith("java/")) {
      classFiles.recordLookup(name);
      ClassReader outline = classFiles.readOutline(name);
      if (outline != null) {
        return hasSerializableSupertype(outline, classFiles);
      }
    }
    try {
      return Serializable.class.isAssignableFrom(
          Class.forName(name.replace('/', '.'), false, SerialVersions.class.getClassLoader()));
    } catch (ClassNotFoundException absentSupertype) {
      return false;
    }
  }
}
