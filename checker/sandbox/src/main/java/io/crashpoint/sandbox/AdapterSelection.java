package io.crashpoint.sandbox;

import io.crashpoint.target.Target;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Decides which adapter jar's {@link Target} runs, whatever the jars' names. */
final class AdapterSelection {
  private static final String SERVICE_ENTRY = "META-INF/services/" + Target.class.getName();

  /** {@code classText} holds the bytes of the jar's classes, with dots in place of slashes. */
  private record Declaration(Path jar, String targetName, String classText) {
    boolean variesTarget(Declaration other) {
      return !targetName.equals(other.targetName) && classText.contains(other.targetName);
    }
  }

  private AdapterSelection() {}

  /**
   * Returns {@code adapterJars} with the jar first whose target runs: one that has only the
   * declaration and no class, or else the one to whose target no other declaring jar refers.
   *
   * @throws IllegalArgumentException if that leaves several targets
   */
  static List<Path> sortJars(List<Path> adapterJars) throws IOException {
    List<Declaration> declarations = new ArrayList<>();
    for (Path jar : adapterJars.size() > 1 ? adapterJars : List.<Path>of()) {
      try (ZipFile file = new ZipFile(jar.toFile())) {
        ZipEntry entry = file.getEntry(SERVICE_ENTRY);
        String targetName = entry == null ? "" : parseTargetName(readEntry(file, entry));
        if (!targetName.isEmpty()) {
          declarations.add(new Declaration(jar, targetName, readClasses(file)));
        }
      }
    }
    if (declarations.isEmpty()) {
      return adapterJars;
    }
    Path selected =
        declarations.stream()
            .filter(declaration -> declaration.classText.isEmpty())
            .findFirst()
            .orElseGet(() -> selectVariant(declarations))
            .jar;
    return Stream.concat(Stream.of(selected), adapterJars.stream()).distinct().toList();
  }

  private static Declaration selectVariant(List<Declaration> declarations) {
    List<Declaration> variants =
        declarations.stream()
            .filter(base -> declarations.stream().noneMatch(other -> other.variesTarget(base)))
            .toList();
    if (variants.stream().map(Declaration::targetName).distinct().count() != 1) {
      throw new IllegalArgumentException(
          "the adapter jars declare several targets, and none wraps or extends the others: %s; keep %s in only one jar"
              .formatted(
                  declarations.stream()
                      .map(other -> other.targetName + " in " + other.jar.getFileName())
                      .toList(),
                  SERVICE_ENTRY));
    }
    return variants.get(0);
  }

  private static String parseTargetName(String serviceFile) {
    return serviceFile
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static String readClasses(ZipFile file) throws IOException {
    StringBuilder text = new StringBuilder();
    for (ZipEntry entry : Collections.list(file.entries())) {
      if (TargetBundle.isClassFile(entry)) {
        text.append(readEntry(file, entry));
      }
    }
    return text.toString().replace('/', '.');
  }

  private static String readEntry(ZipFile file, ZipEntry entry) throws IOException {
    try (InputStream input = file.getInputStream(entry)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
