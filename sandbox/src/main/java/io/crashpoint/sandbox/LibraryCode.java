package io.crashpoint.sandbox;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The methods of a library and the references between them. A method is named "Class.method", with
 * the simple name of its top-level class, and includes its overloads and lambdas.
 *
 * <p>Formatting, comments, line numbers, local names, message texts, the order of members and
 * methods that nothing calls do not change a hash.
 */
public final class LibraryCode {
  /**
   * One method.
   *
   * @param references the methods and fields that it uses, as "Class.member"
   */
  public record Method(long hash, int instructionCount, Set<String> references) {
    private static final Method ABSENT = new Method(0, 0, Set.of());

    private Method addMethod(Method other) {
      return new Method(
          hash + other.hash,
          instructionCount + other.instructionCount,
          Stream.concat(references.stream(), other.references.stream())
              .collect(Collectors.toUnmodifiableSet()));
    }
  }

  private record Index(
      SortedMap<String, Method> libraryMethods,
      SortedMap<String, Method> adapterMethods,
      Map<String, LibraryClass> classes) {}

  /** A top-level class with its nested classes; {@code usedClasses} are simple names. */
  private record LibraryClass(long hash, Set<String> usedClasses, boolean accessesFiles) {}

  private static final Set<String> FILE_CLASSES =
      Set.of(
          "Files",
          "FileChannel",
          "RandomAccessFile",
          "FileInputStream",
          "FileOutputStream",
          "File",
          "MappedByteBuffer");

  private final TargetBundle bundle;
  private final Map<String, Set<String>> neighboursByClass = new ConcurrentHashMap<>();
  private final Map<Class<?>, List<String>> reportersByType = new ConcurrentHashMap<>();
  private @Nullable Index index;

  LibraryCode(TargetBundle bundle) {
    this.bundle = bundle;
  }

  /** Returns an empty method if the library has none with {@code name}. */
  public Method getMethod(String name) {
    return getIndex().libraryMethods().getOrDefault(name, Method.ABSENT);
  }

  /** Returns the hash of the top-level classes whose simple names satisfy {@code isIncluded}. */
  public long hashClasses(Predicate<String> isIncluded) {
    return getIndex().classes().entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getKey()))
        .mapToLong(entry -> entry.getValue().hash())
        .sum();
  }

  /** Returns whether the class {@code simpleName} calls a file API itself. */
  public boolean accessesFiles(String simpleName) {
    LibraryClass type = getIndex().classes().get(simpleName);
    return type != null && type.accessesFiles();
  }

  public boolean usesClass(String simpleName, String usedName) {
    LibraryClass type = getIndex().classes().get(simpleName);
    return type != null && type.usedClasses().contains(usedName);
  }

  /** Returns the classes that the class {@code simpleName} uses, and those that use it. */
  public Set<String> listNeighbours(String simpleName) {
    return neighboursByClass.computeIfAbsent(simpleName, this::findNeighbours);
  }

  private Set<String> findNeighbours(String simpleName) {
    Set<String> neighbours = new HashSet<>();
    getIndex()
        .classes()
        .forEach(
            (name, type) -> {
              if (name.equals(simpleName)) {
                neighbours.addAll(type.usedClasses());
              } else if (type.usedClasses().contains(simpleName)) {
                neighbours.add(name);
              }
            });
    return Set.copyOf(neighbours);
  }

  /** Returns the library's methods that call an adapter method that creates a {@code claimType}. */
  public List<String> listReporters(Class<?> claimType) {
    return reportersByType.computeIfAbsent(claimType, this::findReporters);
  }

  private List<String> findReporters(Class<?> claimType) {
    List<String> callbacks =
        listUsers(getIndex().adapterMethods(), (claimType.getSimpleName() + ".<init>")::equals)
            .stream()
            .map(LibraryCode::getMemberName)
            .toList();
    return listUsers(
        getIndex().libraryMethods(), reference -> callbacks.contains(getMemberName(reference)));
  }

  private static List<String> listUsers(
      Map<String, Method> methods, Predicate<String> isReference) {
    return methods.entrySet().stream()
        .filter(entry -> entry.getValue().references().stream().anyMatch(isReference))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static LibraryClass summarizeClass(List<Method> methods) {
    Set<String> usedClasses =
        methods.stream()
            .flatMap(method -> method.references().stream())
            .map(LibraryCode::getClassName)
            .collect(Collectors.toUnmodifiableSet());
    return new LibraryClass(
        methods.stream().mapToLong(Method::hash).sum(),
        usedClasses,
        !Collections.disjoint(usedClasses, FILE_CLASSES));
  }

  public static String getClassName(String method) {
    return method.substring(0, method.indexOf('.'));
  }

  private static String getMemberName(String reference) {
    return reference.substring(reference.indexOf('.') + 1);
  }

  private synchronized Index getIndex() {
    if (index == null) {
      SortedMap<String, Method> libraryMethods = readMethods(bundle.libraryJars());
      SortedMap<String, Method> adapterMethods = readMethods(bundle.adapterJars());
      Set<String> usedNames = new HashSet<>(List.of("new", "static", "<clinit>"));
      Stream.of(libraryMethods, adapterMethods)
          .flatMap(methods -> methods.values().stream())
          .flatMap(method -> method.references().stream())
          .forEach(reference -> usedNames.add(getMemberName(reference)));
      libraryMethods.keySet().removeIf(name -> !usedNames.contains(getMemberName(name)));
      Map<String, LibraryClass> classes =
          libraryMethods.entrySet().stream()
              .collect(
                  Collectors.groupingBy(
                      entry -> getClassName(entry.getKey()),
                      Collectors.mapping(
                          Map.Entry::getValue,
                          Collectors.collectingAndThen(
                              Collectors.toList(), LibraryCode::summarizeClass))));
      index = new Index(libraryMethods, adapterMethods, classes);
    }
    return index;
  }

  private static SortedMap<String, Method> readMethods(List<Path> jars) {
    SortedMap<String, Method> methods = new TreeMap<>();
    for (Path jar : jars) {
      try (ZipFile zipFile = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : zipFile.stream().filter(TargetBundle::isClassFile).toList()) {
          ClassNode type = new ClassNode();
          new ClassReader(zipFile.getInputStream(entry).readAllBytes())
              .accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
          String className = getTopLevelName(type.name);
          for (MethodNode method : type.methods) {
            String name = method.name.replaceFirst("^lambda\\$(.*)\\$[0-9]+$", "$1");
            methods.merge(className + "." + name, readMethod(method), Method::addMethod);
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return methods;
  }

  private static Method readMethod(MethodNode method) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    Set<String> references = new HashSet<>();
    method.tryCatchBlocks.forEach(block -> hash.putString(String.valueOf(block.type)));
    for (AbstractInsnNode instruction : method.instructions) {
      hash.putInt(instruction.getOpcode());
      String reference = getReference(instruction);
      if (reference != null) {
        references.add(reference.intern());
        // A compiler numbers lambdas in the order of the source.
        hash.putString(reference.indexOf('$') < 0 ? getMemberName(reference) : "");
      } else if (instruction instanceof JumpInsnNode jump) {
        hash.putInt(method.instructions.indexOf(jump.label));
      } else if (instruction instanceof VarInsnNode variable) {
        hash.putInt(variable.var);
      } else if (instruction instanceof IntInsnNode constant) {
        hash.putInt(constant.operand);
      } else if (instruction instanceof IincInsnNode increment) {
        hash.putInt(increment.incr);
      } else if (instruction instanceof LdcInsnNode constant && constant.cst instanceof Number) {
        hash.putString(constant.cst.toString());
      }
    }
    return new Method(hash.getAsLong(), method.instructions.size(), Set.copyOf(references));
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

  private static String getTopLevelName(String internalName) {
    int start = internalName.lastIndexOf('/') + 1;
    int end = internalName.indexOf('$', start);
    return internalName.substring(start, end < 0 ? internalName.length() : end);
  }
}
