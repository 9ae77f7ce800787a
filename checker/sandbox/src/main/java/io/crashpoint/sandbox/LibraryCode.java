package io.crashpoint.sandbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The methods of a library and the references between them. A method is named "Class.method", with
 * the simple name of its top-level class, and includes its overloads and lambdas.
 */
public final class LibraryCode {
  /**
   * One method.
   *
   * @param references the methods and fields that it uses, as "Class.member"
   * @param hasLogic false if the compiler has generated it, or if it only moves values between its
   *     parameters and fields, as an accessor or a plain constructor does
   * @param isStatic whether all of its overloads are static
   */
  public record Method(Set<String> references, boolean hasLogic, boolean isStatic) {
    private static final Method ABSENT = new Method(Set.of(), true, false);

    private Method addMethod(Method other) {
      return new Method(
          Stream.concat(references.stream(), other.references.stream())
              .collect(Collectors.toUnmodifiableSet()),
          hasLogic || other.hasLogic,
          isStatic && other.isStatic);
    }
  }

  /** Counts top-level classes. */
  private static final int MAX_SMALL_CLASS_COUNT = 200;

  private static final Pattern LAMBDA_NAME = Pattern.compile("^lambda\\$(.*)\\$[0-9]+$");

  private record ClassFile(Path jar, String entryName) {}

  private final TargetBundle bundle;
  private final Map<String, Map<String, Method>> methodsByClass = new HashMap<>();
  private @Nullable Map<String, List<ClassFile>> filesByClass;

  LibraryCode(TargetBundle bundle) {
    this.bundle = bundle;
  }

  /** Returns an empty method if the library has none with {@code name}. */
  public synchronized Method getMethod(String name) {
    return methodsByClass
        .computeIfAbsent(getClassName(name), this::readMethods)
        .getOrDefault(name, Method.ABSENT);
  }

  public synchronized boolean hasMethod(String name) {
    return methodsByClass.computeIfAbsent(getClassName(name), this::readMethods).containsKey(name);
  }

  /** Returns whether loading and compiling a copy of the library takes seconds. */
  public synchronized boolean isLarge() {
    return getFilesByClass().size() > MAX_SMALL_CLASS_COUNT;
  }

  public static String getClassName(String method) {
    return method.substring(0, method.indexOf('.'));
  }

  private Map<String, List<ClassFile>> getFilesByClass() {
    if (filesByClass == null) {
      Map<String, List<ClassFile>> files = new HashMap<>();
      for (Path jar : bundle.libraryJars()) {
        try (ZipFile zipFile = new ZipFile(jar.toFile())) {
          for (ZipEntry entry : zipFile.stream().filter(TargetBundle::isClassFile).toList()) {
            String name = entry.getName();
            files
                .computeIfAbsent(
                    getTopLevelName(name.substring(0, name.lastIndexOf('.'))),
                    key -> new ArrayList<>())
                .add(new ClassFile(jar, name));
          }
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      filesByClass = files;
    }
    return filesByClass;
  }

  private Map<String, Method> readMethods(String className) {
    Map<String, Method> methods = new HashMap<>();
    for (ClassFile file : getFilesByClass().getOrDefault(className, List.of())) {
      ClassNode type = new ClassNode();
      try (ZipFile zipFile = new ZipFile(file.jar().toFile())) {
        new ClassReader(zipFile.getInputStream(zipFile.getEntry(file.entryName())).readAllBytes())
            .accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      for (MethodNode method : type.methods) {
        String name = LAMBDA_NAME.matcher(method.name).replaceFirst("$1");
        methods.merge(className + "." + name, readMethod(method), Method::addMethod);
      }
    }
    return methods;
  }

  private static Method readMethod(MethodNode method) {
    List<AbstractInsnNode> instructions = List.of(method.instructions.toArray());
    boolean generated =
        (method.access & Opcodes.ACC_SYNTHETIC) != 0 && !method.name.startsWith("lambda$");
    return new Method(
        instructions.stream()
            .map(LibraryCode::getReference)
            .filter(Objects::nonNull)
            .map(String::intern)
            .collect(Collectors.toUnmodifiableSet()),
        !generated
            && !instructions.stream()
                .allMatch(
                    instruction ->
                        isDataMovement(instruction)
                            || (method.name.startsWith("<") && isInitialValue(instruction))),
        (method.access & Opcodes.ACC_STATIC) != 0);
  }

  private static boolean isInitialValue(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return opcode <= Opcodes.LDC || opcode == Opcodes.NEW || opcode == Opcodes.DUP;
  }

  private static boolean isDataMovement(AbstractInsnNode instruction) {
    return instruction instanceof VarInsnNode
        || instruction instanceof FieldInsnNode
        || (instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN)
        || (instruction instanceof MethodInsnNode call && call.name.equals("<init>"))
        || (instruction instanceof InvokeDynamicInsnNode dynamicCall
            && dynamicCall.bsm.getOwner().equals("java/lang/runtime/ObjectMethods"));
  }

  private static @Nullable String getReference(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return formatReference(call.owner, call.name);
    }
    if (instruction instanceof FieldInsnNode access) {
      return formatReference(access.owner, access.name);
    }
    return instruction instanceof InvokeDynamicInsnNode call
            && call.bsmArgs.length > 1
            && call.bsmArgs[1] instanceof Handle implementation
        ? formatReference(implementation.getOwner(), implementation.getName())
        : null;
  }

  /** A constructor is named by its own class, even if that is nested. */
  private static String formatReference(String owner, String member) {
    return (member.equals("<init>")
            ? owner.substring(Math.max(owner.lastIndexOf('/'), owner.lastIndexOf('$')) + 1)
            : getTopLevelName(owner))
        + "."
        + member;
  }

  /** Returns the simple name of the top-level class that is or contains {@code internalName}. */
  public static String getTopLevelName(String internalName) {
    int start = internalName.lastIndexOf('/') + 1;
    int end = internalName.indexOf('$', start);
    return internalName.substring(start, end < 0 ? internalName.length() : end);
  }
}
