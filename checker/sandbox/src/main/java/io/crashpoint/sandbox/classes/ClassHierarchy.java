package io.crashpoint.sandbox.classes;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Finds the class that declares a called method, from class files and without loading them. */
public final class ClassHierarchy {
  private final ClassFiles classFiles;
  private final Map<String, Optional<Declaration>> declarations = new ConcurrentHashMap<>();

  private record Declaration(String superName, Set<String> methods, boolean isStatefulEnum) {}

  public ClassHierarchy(ClassFiles classFiles) {
    this.classFiles = classFiles;
  }

  /**
   * Returns the nearest of {@code owner} and its superclasses that declares the method or does not
   * belong to the target.
   */
  public String findDeclaringClass(String owner, String name, String descriptor) {
    return findDeclaration(owner)
        .filter(declaration -> !declaration.methods.contains(name + descriptor))
        .map(declaration -> findDeclaringClass(declaration.superName, name, descriptor))
        .orElse(owner);
  }

  public boolean isTargetClass(String internalName) {
    return findDeclaration(internalName).isPresent();
  }

  /** Returns whether {@code internalName} is an enum of the target whose state may change. */
  public boolean isStatefulEnum(String internalName) {
    return findDeclaration(internalName).filter(Declaration::isStatefulEnum).isPresent();
  }

  private Optional<Declaration> findDeclaration(String internalName) {
    if (internalName.startsWith("java/")) {
      return Optional.empty();
    }
    classFiles.recordLookup(internalName);
    return declarations.computeIfAbsent(internalName, this::readDeclaration);
  }

  private Optional<Declaration> readDeclaration(String internalName) {
    ClassReader reader = classFiles.readOutline(internalName);
    if (reader == null) {
      return Optional.empty();
    }
    ClassNode node = new ClassNode();
    reader.accept(node, ClassReader.SKIP_CODE);
    return Optional.of(
        new Declaration(
            node.superName,
            node.methods.stream()
                .map(method -> method.name + method.desc)
                .collect(Collectors.toSet()),
            (node.access & Opcodes.ACC_ENUM) != 0 && mayHoldState(node)));
  }

  /** An enum that is not final has constants with bodies, which may declare fields. */
  private static boolean mayHoldState(ClassNode node) {
    return (node.access & Opcodes.ACC_FINAL) == 0
        || node.fields.stream()
            .filter(field -> (field.access & (Opcodes.ACC_ENUM | Opcodes.ACC_SYNTHETIC)) == 0)
            .anyMatch(
                field ->
                    (field.access & Opcodes.ACC_FINAL) == 0
                        || !InitializerEffects.isImmutableType(field.desc));
  }
}
