package io.crashpoint.sandbox.relocation;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/** Adds the classes and methods of the package {@code backport} to Java 17's. */
final class Backports {
  private static final String JDK_PACKAGE = "java/util/concurrent/";
  private static final String BACKPORT_PACKAGE = "io/crashpoint/sandbox/backport/";
  private static final String WEAK_MAP = "WeakHashMap";

  private Backports() {}

  /** Returns the JDK class {@code internalName} with its later additions, or null. */
  static @Nullable ClassNode findClass(String internalName) {
    ClassNode node = JdkClassFiles.findClass(internalName);
    if (internalName.equals("java/util/" + WEAK_MAP)) {
      return findBackport(WEAK_MAP);
    } else if (!internalName.startsWith(JDK_PACKAGE)) {
      return node;
    }
    String simpleName = internalName.substring(JDK_PACKAGE.length());
    if (node == null) {
      return findBackport(simpleName);
    }
    ClassNode additions = findBackport(simpleName + "Methods");
    if (additions != null) {
      additions.methods.stream()
          .filter(method -> !method.name.equals("<init>"))
          .forEach(node.methods::add);
      additions.interfaces.stream()
          .filter(name -> !name.equals(internalName))
          .forEach(node.interfaces::add);
    }
    return node;
  }

  private static @Nullable ClassNode findBackport(String simpleName) {
    ClassNode node = JdkClassFiles.readResource("/" + BACKPORT_PACKAGE + simpleName + ".class");
    return node == null ? null : JdkClassFiles.renameClasses(node, Backports::mapName);
  }

  private static String mapName(String name) {
    if (name.equals(BACKPORT_PACKAGE + WEAK_MAP)) {
      return "java/util/" + WEAK_MAP;
    }
    return name.startsWith(BACKPORT_PACKAGE)
        ? name.replace(BACKPORT_PACKAGE, JDK_PACKAGE).replaceFirst("Methods$", "")
        : name;
  }
}
