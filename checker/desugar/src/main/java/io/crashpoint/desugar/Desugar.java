package io.crashpoint.desugar;

import io.crashpoint.sandbox.classes.RecordMethodExpander;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Rewrites Crashpoint's own jars in place. */
public final class Desugar {
  /** The sandbox copies these classes into a target, whose code it rewrites itself. */
  private static final String BACKPORT_PACKAGE = "io/crashpoint/sandbox/backport/";

  private Desugar() {}

  /** The only argument is the directory of the jars. */
  public static void main(String[] arguments) throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(Path.of(arguments[0]), "crashpoint-*.jar")) {
      for (Path jar : jars) {
        desugarJar(jar);
      }
    }
  }

  private static void desugarJar(Path jar) throws IOException {
    Map<String, byte[]> entries = new LinkedHashMap<>();
    LocalDateTime timestamp;
    try (ZipFile input = new ZipFile(jar.toFile())) {
      timestamp = input.entries().nextElement().getTimeLocal();
      for (ZipEntry entry : input.stream().toList()) {
        entries.put(entry.getName(), input.getInputStream(entry).readAllBytes());
      }
    }
    desugarClasses(entries);
    try (ZipOutputStream output =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        ZipEntry header = new ZipEntry(entry.getKey());
        header.setTimeLocal(timestamp);
        output.putNextEntry(header);
        output.write(entry.getValue());
      }
    }
  }

  private static void desugarClasses(Map<String, byte[]> entries) {
    Map<String, ClassNode> classesByName = new LinkedHashMap<>();
    entries.forEach(
        (entryName, content) -> {
          if (entryName.endsWith(".class") && !entryName.startsWith(BACKPORT_PACKAGE)) {
            ClassNode node = new ClassNode();
            new ClassReader(content)
                .accept(new RecordMethodExpander(node, Objects.class), ClassReader.EXPAND_FRAMES);
            classesByName.put(node.name, node);
          }
        });
    for (ClassNode owner : List.copyOf(classesByName.values())) {
      ClassNode nestHost = classesByName.getOrDefault(owner.nestHostClass, owner);
      replaceLambdas(owner, nestHost).forEach(lambda -> classesByName.put(lambda.name, lambda));
    }
    for (ClassNode node : classesByName.values()) {
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      node.accept(writer);
      entries.put(node.name + ".class", writer.toByteArray());
    }
  }

  /** Returns the new classes. They join the nest of {@code owner}, to call its private methods. */
  private static List<ClassNode> replaceLambdas(ClassNode owner, ClassNode nestHost) {
    List<ClassNode> lambdas = new ArrayList<>();
    for (MethodNode method : owner.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof InvokeDynamicInsnNode site && LambdaClass.canReplace(site)) {
          LambdaClass lambda = new LambdaClass(owner.name + "$$Lambda$" + lambdas.size(), site);
          lambda.visitNestHost(nestHost.name);
          nestHost.visitNestMember(lambda.name);
          method.instructions.set(site, lambda.createInstantiation());
          lambdas.add(lambda);
        }
      }
    }
    return lambdas;
  }
}
