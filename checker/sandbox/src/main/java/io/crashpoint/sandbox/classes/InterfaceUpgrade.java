package io.crashpoint.sandbox.classes;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * Raises an interface to the class file version of Java 8. An earlier one can have no static
 * method, and so no initializer that each incarnation runs again.
 */
public final class InterfaceUpgrade {
  private static final int MAJOR_VERSION_OFFSET = 6;
  private static final String OBJECT = "java/lang/Object";

  private InterfaceUpgrade() {}

  /** Returns {@code classFile}, or its upgrade if it is an old interface. */
  public static byte[] upgradeIfNeeded(byte[] classFile, ClassFiles classFiles) {
    ClassReader reader = new ClassReader(classFile);
    if ((reader.getAccess() & Opcodes.ACC_INTERFACE) == 0
        || reader.readUnsignedShort(MAJOR_VERSION_OFFSET) >= Opcodes.V1_8) {
      return classFile;
    }
    ClassNode node = new ClassNode();
    reader.accept(node, ClassReader.SKIP_FRAMES);
    node.version = Opcodes.V1_8;
    // Early compilers wrote flags that later versions reject.
    node.access = (node.access | Opcodes.ACC_ABSTRACT) & ~Opcodes.ACC_SUPER;
    // Before Java 7, a class file may have no stack map frames.
    ClassWriter writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            List<String> names = listSuperclasses(first, classFiles);
            names.retainAll(listSuperclasses(second, classFiles));
            return names.get(0);
          }
        };
    node.accept(writer);
    return writer.toByteArray();
  }

  /** Returns {@code internalName} and its superclasses, the nearest first. */
  private static List<String> listSuperclasses(String internalName, ClassFiles classFiles) {
    List<String> names = new ArrayList<>(List.of(internalName));
    if (!internalName.equals(OBJECT)) {
      names.addAll(listSuperclasses(findSuperclass(internalName, classFiles), classFiles));
    }
    return names;
  }

  private static String findSuperclass(String internalName, ClassFiles classFiles) {
    classFiles.recordLookup(internalName);
    ClassReader outline = classFiles.readOutline(internalName);
    if (outline != null) {
      return outline.getSuperName();
    }
    try {
      Class<?> superclass =
          Class.forName(internalName.replace('/', '.'), false, ClassLoader.getPlatformClassLoader())
              .getSuperclass();
      return superclass == null ? OBJECT : superclass.getName().replace('.', '/');
    } catch (ClassNotFoundException optionalDependency) {
      return OBJECT;
    }
  }
}
