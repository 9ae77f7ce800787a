package io.crashpoint.sandbox.coverage;

import io.crashpoint.trace.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the lines in which two builds of a library differ. A line's hash covers its class, its
 * instructions and those of the line before it, so a deletion changes the line that follows. Line
 * numbers, local variables and texts do not count.
 */
public final class LibraryLines {
  private interface ClassVisitor {
    void visitClass(ClassNode owner) throws IOException;
  }

  private LibraryLines() {}

  public static SortedSet<Long> hashLines(List<Path> jars) throws IOException {
    SortedSet<Long> hashes = new TreeSet<>();
    visitClasses(
        jars,
        owner -> owner.methods.forEach(method -> hashes.addAll(hashLines(owner, method).values())));
    return hashes;
  }

  /** Returns the hash of each line of {@code method}, by its first instruction. */
  private static Map<AbstractInsnNode, Long> hashLines(ClassNode owner, MethodNode method) {
    Map<AbstractInsnNode, Long> hashes = new LinkedHashMap<>();
    if (!SiteFinder.canHoldProbes(method)) {
      return hashes;
    }
    AbstractInsnNode first = null;
    long previousHash = 0;
    long hash = 0;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode) {
        first = null;
      } else if (instruction.getOpcode() >= 0) {
        if (first == null) {
          first = instruction;
          previousHash = hash;
          hash = owner.name.hashCode();
        }
        hash =
            Digests.combine(hash, (long) hashOperand(instruction) << 8 | instruction.getOpcode());
        hashes.put(first, Digests.combine(previousHash, hash));
      }
    }
    return hashes;
  }

  /**
   * Writes the classes of {@code jars} that have a line outside {@code knownHashes} to {@code
   * outputJar}, with a probe before each such line. Returns whether there is one.
   */
  public static boolean writeChangedClasses(List<Path> jars, Set<Long> knownHashes, Path outputJar)
      throws IOException {
    Set<String> changedNames = new HashSet<>();
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(outputJar))) {
      visitClasses(
          jars,
          owner -> {
            if (insertProbes(owner, knownHashes) && changedNames.add(owner.name)) {
              ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
              owner.accept(writer);
              output.putNextEntry(new ZipEntry(owner.name + ".class"));
              output.write(writer.toByteArray());
            }
          });
    }
    return !changedNames.isEmpty();
  }

  /** Returns the methods of {@code jars} that have a line outside {@code knownHashes}. */
  public static List<StackTraceElement> listChangedMethods(List<Path> jars, Set<Long> knownHashes)
      throws IOException {
    List<StackTraceElement> methods = new ArrayList<>();
    visitClasses(
        jars,
        owner -> {
          for (MethodNode method : owner.methods) {
            if (!knownHashes.containsAll(hashLines(owner, method).values())) {
              methods.add(
                  new StackTraceElement(owner.name.replace('/', '.'), method.name, null, -1));
            }
          }
        });
    return methods;
  }

  /** Returns whether {@code owner} got a probe. */
  private static boolean insertProbes(ClassNode owner, Set<Long> knownHashes) {
    boolean changed = false;
    for (MethodNode method : owner.methods) {
      for (Map.Entry<AbstractInsnNode, Long> line : hashLines(owner, method).entrySet()) {
        if (!knownHashes.contains(line.getValue())) {
          changed = true;
          method.instructions.insertBefore(line.getKey(), new LdcInsnNode(line.getValue()));
          method.instructions.insertBefore(
              line.getKey(),
              new MethodInsnNode(
                  Opcodes.INVOKESTATIC, LibraryCoverage.RECORDER, "recordLine", "(J)V"));
        }
      }
    }
    return changed;
  }

  private static int hashOperand(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.name.hashCode();
    } else if (instruction instanceof FieldInsnNode access) {
      return access.name.hashCode();
    } else if (instruction instanceof IntInsnNode constant) {
      return constant.operand;
    }
    return instruction instanceof LdcInsnNode constant && constant.cst instanceof Number
        ? constant.cst.hashCode()
        : 0;
  }

  /** No class has another dot in its entry's name, as the file ._Name.class of macOS does. */
  public static boolean isClassEntry(String entryName) {
    return entryName.endsWith(".class") && entryName.indexOf('.') == entryName.lastIndexOf('.');
  }

  private static void visitClasses(List<Path> jars, ClassVisitor visitor) throws IOException {
    for (Path jar : jars) {
      try (ZipFile zipFile = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : zipFile.stream().toList()) {
          if (isClassEntry(entry.getName()) && !entry.getName().startsWith("META-INF/")) {
            visitor.visitClass(
                LibraryCoverage.readClass(zipFile.getInputStream(entry).readAllBytes()));
          }
        }
      }
    }
  }
}
