package io.crashpoint.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/**
 * Defines a target's classes after rewriting them. It ignores the versioned classes of
 * multi-release jars and the JVM's assertion flags, so every JVM runs the same code.
 */
final class TargetClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final List<ZipFile> jars = new ArrayList<>();
  private final Set<String> libraryClassFiles;
  private final Set<String> adapterClassFiles;
  private final ClassHierarchy hierarchy = new ClassHierarchy(this::readClass);
  private final InterceptionPolicy policy;

  TargetClassLoader(TargetBundle bundle) throws IOException {
    super(new URL[0], new ApiClassLoader());
    clearAssertionStatus();
    libraryClassFiles = TargetBundle.listClassFiles(bundle.libraryJars());
    adapterClassFiles = TargetBundle.listClassFiles(bundle.adapterJars());
    // The library comes first, so that a copy of it in another jar cannot hide an override.
    for (List<Path> paths :
        List.of(bundle.libraryJars(), bundle.adapterJars(), bundle.dependencyJars())) {
      for (Path path : paths) {
        addURL(path.toUri().toURL());
        jars.add(new ZipFile(path.toFile()));
      }
    }
    try (InputStream resource = openEntry(InterceptionPolicy.RESOURCE_NAME)) {
      policy = InterceptionPolicy.read(resource);
    }
  }

  boolean isLibraryClass(String className) {
    return libraryClassFiles.contains(getEntryName(className));
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (policy.isUnmodified(name)) {
      return super.findClass(name);
    }
    ClassReader reader = readClass(name);
    if (reader == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] bytes = rewriteClass(name, reader);
    return defineClass(name, bytes, 0, bytes.length);
  }

  @Override
  public void close() throws IOException {
    for (ZipFile jar : jars) {
      jar.close();
    }
    super.close();
  }

  private byte[] rewriteClass(String name, ClassReader reader) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, Replacements.RENAMED_CLASSES));
    visitor = new StaticInitializerRewriter(visitor, name);
    visitor = HashCodeRewriter.wrapIfNeeded(visitor, reader, hierarchy);
    visitor = new CallRewriter(visitor, hierarchy, policy.allowsThreads(name));
    // Dependencies fill static caches on first use, so their iteration counts differ between runs.
    if (isLibraryClass(name) || adapterClassFiles.contains(getEntryName(name))) {
      visitor = new LoopRewriter(visitor);
    }
    reader.accept(visitor, ClassReader.EXPAND_FRAMES);
    return writer.toByteArray();
  }

  private @Nullable ClassReader readClass(String name) {
    try (InputStream classFile = openEntry(getEntryName(name))) {
      return classFile == null ? null : new ClassReader(classFile);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private @Nullable InputStream openEntry(String entryName) throws IOException {
    for (ZipFile jar : jars) {
      ZipEntry entry = jar.getEntry(entryName);
      if (entry != null) {
        return jar.getInputStream(entry);
      }
    }
    return null;
  }

  private static String getEntryName(String className) {
    return className.replace('.', '/') + ".class";
  }
}
