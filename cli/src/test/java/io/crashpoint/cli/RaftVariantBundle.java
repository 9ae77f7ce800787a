package io.crashpoint.cli;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds bundles of the Raft library with a target class of the tests. */
final class RaftVariantBundle {
  private RaftVariantBundle() {}

  /** Returns a bundle under {@code directory} whose target is {@code variant}. */
  static Path createBundle(Path directory, Class<? extends Target> variant) throws IOException {
    Path target = directory.resolve("target");
    TargetBundle raft =
        TargetBundle.locate(Path.of(System.getProperty("crashpoint.home")), "raft", List.of());
    Path adapterDirectory = Files.createDirectories(target.resolve("adapter"));
    Files.copy(raft.adapterJars().get(0), adapterDirectory.resolve("raft.jar"));
    Files.copy(
        raft.libraryJars().get(0),
        Files.createDirectories(target.resolve("library")).resolve("raft.jar"));
    String className = variant.getName();
    try (ZipOutputStream jar =
        new ZipOutputStream(Files.newOutputStream(adapterDirectory.resolve("custom.jar")))) {
      for (Class<?> member : variant.getNestMembers()) {
        String entryName = member.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new ZipEntry(entryName));
        try (InputStream classFile = variant.getResourceAsStream("/" + entryName)) {
          classFile.transferTo(jar);
        }
      }
      jar.putNextEntry(new ZipEntry("META-INF/services/" + Target.class.getName()));
      jar.write(className.getBytes(StandardCharsets.UTF_8));
      jar.putNextEntry(new ZipEntry("META-INF/crashpoint/interception.properties"));
      jar.write(
          ("unmodifiedClasses = " + variant.getNestHost().getName())
              .getBytes(StandardCharsets.UTF_8));
    }
    return target;
  }
}
