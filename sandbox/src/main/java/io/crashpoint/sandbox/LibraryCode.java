package io.crashpoint.sandbox;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Hashes what a library's classes do. Formatting, comments, line numbers, local names, message
 * texts, the order of members and methods that nothing calls do not change a hash.
 */
public final class LibraryCode {
  private record MethodHash(String topLevelName, String methodName, long hash) {}

  private final TargetBundle bundle;
  private @Nullable Map<String, Long> hashesByName;

  LibraryCode(TargetBundle bundle) {
    this.bundle = bundle;
  }

  /** Returns the hash of the top-level classes with {@code simpleName} and their nested classes. */
  public long hashClass(String simpleName) {
    return getHashes().getOrDefault(simpleName, 0L);
  }

  public long hashLibrary() {
    return getHashes().values().stream().mapToLong(Long::longValue).sum();
  }

  private synchronized Map<String, Long> getHashes() {
    if (hashesByName == null) {
      Set<String> usedNames = new HashSet<>(List.of("new", "static"));
      List<MethodHash> methods = hashMethods(bundle.libraryJars(), usedNames);
      var unused = hashMethods(bundle.adapterJars(), usedNames);
      hashesByName =
          methods.stream()
              .filter(method -> usedNames.contains(method.methodName()))
              .collect(
                  Collectors.groupingBy(
                      MethodHash::topLevelName, Collectors.summingLong(MethodHash::hash)));
    }
    return hashesByName;
  }

  /** Also adds the name of each member that {@code jars} refer to to {@code usedNames}. */
  private static List<MethodHash> hashMethods(List<Path> jars, Set<String> usedNames) {
    List<MethodHash> methods = new ArrayList<>();
    for (Path jar : jars) {
      try (ZipFile zipFile = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : zipFile.stream().filter(TargetBundle::isClassFile).toList()) {
          ClassNode type = new ClassNode();
          new ClassReader(zipFile.getInputStream(entry).readAllBytes())
              .accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
          String topLevelName = type.name.replaceAll(".*/|\\$.*", "");
          for (MethodNode method : type.methods) {
            // A lambda is used if the method that contains it is.
            String name = method.name.replaceFirst("^lambda\\$(.*)\\$[0-9]+$", "$1");
            methods.add(new MethodHash(topLevelName, name, hashMethod(method, usedNames)));
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return methods;
  }

  private static long hashMethod(MethodNode method, Set<String> usedNames) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    for (AbstractInsnNode instruction : method.instructions) {
      hash.putInt(instruction.getOpcode());
      String name = getMemberName(instruction);
      if (name != null) {
        usedNames.add(name);
        // A compiler numbers lambdas in the order of the source.
        hash.putString(name.indexOf('$') < 0 ? name : "");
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
    return hash.getAsLong();
  }

  private static @Nullable String getMemberName(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.name;
    }
    if (instruction instanceof FieldInsnNode access) {
      return access.name;
    }
    return instruction instanceof InvokeDynamicInsnNode call
            && call.bsmArgs.length > 1
            && call.bsmArgs[1] instanceof Handle implementation
        ? implementation.getName()
        : null;
  }
}
