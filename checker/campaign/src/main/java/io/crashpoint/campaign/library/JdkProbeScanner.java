package io.crashpoint.campaign.library;

import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds code that can tell the releases of the JDK apart. It reads only the classes that the
 * library or the adapter can reach, since a test's dependencies are its whole class path.
 */
public final class JdkProbeScanner {
  private static final String SERVICE_DIRECTORY = "META-INF/services/";
  private static final int CLASS_TAG = 7;
  private static final int STRING_TAG = 8;

  /** A version property, a class of the JDK, or a prefix from which either can be computed. */
  private static final Pattern JDK_CONSTANT =
      Pattern.compile("(java|javax|jdk|sun|com\\.sun)\\.(\\w+\\.)*(version|[A-Z%\\x01]\\S*|)");

  private static final Pattern JDK_CLASS = Pattern.compile("(java|javax|jdk|sun|com/sun)/.*");
  private static final Pattern VERSION_CALL =
      Pattern.compile(
          "java/lang/Runtime\\.version|java/lang/management/RuntimeMXBean\\.get(Spec|Vm)Version"
              + "|javax/lang/model/SourceVersion\\..*");
  private static final Pattern MEMBER_LOOKUP =
      Pattern.compile(
          "java/lang/Class\\.get(Declared)?(Method|Field)s?"
              + "|java/lang/invoke/MethodHandles\\$Lookup\\.find.*");

  /** NoSuchFieldError is absent, because javac catches it for a switch on an enum. */
  private static final Pattern LINKAGE_ERROR =
      Pattern.compile("java/lang/(Linkage|NoClassDefFound|NoSuchMethod)Error");

  private final TargetBundle bundle;
  private final List<ZipFile> jars = new ArrayList<>();
  private final Set<String> reachedNames = new HashSet<>();
  private final Queue<String> pendingNames = new ArrayDeque<>();

  private JdkProbeScanner(TargetBundle bundle) {
    this.bundle = bundle;
  }

  /** Returns the name of a class of {@code bundle} that can select its code by the JDK, if any. */
  public static Optional<String> findProbingClass(TargetBundle bundle) {
    try {
      return new JdkProbeScanner(bundle).scanJars();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Optional<String> scanJars() throws IOException {
    try {
      for (Path path : bundle.listAllJars()) {
        jars.add(new ZipFile(path.toFile()));
      }
      for (ZipFile jar : jars) {
        addRoots(jar);
      }
      while (!pendingNames.isEmpty()) {
        String name = pendingNames.remove();
        for (ZipFile jar : jars) {
          addProviders(jar, jar.getEntry(SERVICE_DIRECTORY + name.replace('/', '.')));
          ZipEntry entry = jar.getEntry(name + ".class");
          if (entry != null
              && scanClass(jar.getInputStream(entry).readAllBytes(), isLibraryJar(jar))) {
            return Optional.of(name.replace('/', '.'));
          }
        }
      }
      return Optional.empty();
    } finally {
      for (ZipFile jar : jars) {
        jar.close();
      }
    }
  }

  private boolean isLibraryJar(ZipFile jar) {
    Path path = Path.of(jar.getName());
    return bundle.libraryJars().contains(path) || bundle.earlierJars().contains(path);
  }

  /** The sandbox ignores the versioned classes under META-INF. */
  private void addRoots(ZipFile jar) throws IOException {
    boolean isAdapter = bundle.adapterJars().contains(Path.of(jar.getName()));
    boolean isLibrary = isLibraryJar(jar);
    for (ZipEntry entry : jar.stream().toList()) {
      String name = entry.getName();
      if (isAdapter && name.startsWith(SERVICE_DIRECTORY)) {
        addProviders(jar, entry);
      } else if (isLibrary && name.endsWith(".class") && !name.startsWith("META-INF/")) {
        addClassName(name.substring(0, name.length() - ".class".length()));
      }
    }
  }

  private void addProviders(ZipFile jar, @Nullable ZipEntry entry) throws IOException {
    if (entry != null) {
      new String(jar.getInputStream(entry).readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .forEach(line -> addClassName(line.replaceFirst("#.*", "").strip()));
    }
  }

  private void addClassName(String name) {
    String internalName = name.replace('.', '/');
    // Tools on a test's class path also provide the JDK's services.
    if (!JDK_CLASS.matcher(internalName).matches() && reachedNames.add(internalName)) {
      pendingNames.add(internalName);
    }
  }

  /** Adds the classes that {@code classFile} names, and returns whether it probes the JDK. */
  private boolean scanClass(byte[] classFile, boolean isLibrary) {
    ClassReader reader;
    try {
      reader = new ClassReader(classFile);
    } catch (IllegalArgumentException exception) {
      return true; // The class file's version is unknown.
    }
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int index = 1; index < reader.getItemCount(); index++) {
      int offset = reader.getItem(index);
      int tag = offset == 0 ? 0 : reader.readByte(offset - 1);
      if (tag == CLASS_TAG || tag == STRING_TAG) {
        String constant = reader.readUTF8(offset, buffer);
        if (tag == STRING_TAG && JDK_CONSTANT.matcher(constant).matches()) {
          return true;
        }
        addClassName(constant);
      }
    }
    ClassNode node = new ClassNode();
    reader.accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return hasProbingCode(node, isLibrary);
  }

  /**
   * Adapters and logging facades look up members, and catch linkage errors, of other jars. Outside
   * the library, a lookup therefore counts only beside a literal of a JDK class.
   */
  private static boolean hasProbingCode(ClassNode node, boolean isLibrary) {
    boolean hasLookup = false;
    boolean hasJdkLiteral = false;
    for (MethodNode method : node.methods) {
      if (isLibrary
          && method.tryCatchBlocks.stream()
              .anyMatch(
                  block -> block.type != null && LINKAGE_ERROR.matcher(block.type).matches())) {
        return true;
      }
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call) {
          String name = call.owner + "." + call.name;
          if (VERSION_CALL.matcher(name).matches()) {
            return true;
          }
          hasLookup |= MEMBER_LOOKUP.matcher(name).matches();
        } else if (instruction instanceof LdcInsnNode load && load.cst instanceof Type type) {
          hasJdkLiteral |= JDK_CLASS.matcher(type.getInternalName()).matches();
        }
      }
    }
    return hasLookup && (isLibrary || hasJdkLiteral);
  }
}
