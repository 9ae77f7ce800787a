import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.pitest.classinfo.ClassName;
import org.pitest.mutationtest.engine.MutationDetails;
import org.pitest.mutationtest.engine.gregor.GregorMutater;
import org.pitest.mutationtest.engine.gregor.config.Mutator;

/**
 * Writes one library jar for each of PIT's default mutations, and prints its name, source file,
 * line and description. Arguments: the library jar, the output directory, and binary class names.
 */
public final class PitMutantWriter {
  /** The compiler generates these for records. */
  private static final Set<String> SKIPPED_METHODS = Set.of("equals", "hashCode", "toString");

  private PitMutantWriter() {}

  public static void main(String[] arguments) throws IOException {
    Path libraryJar = Path.of(arguments[0]);
    Map<String, Integer> mutantCounts = new HashMap<>();
    try (URLClassLoader loader = new URLClassLoader(new URL[] {libraryJar.toUri().toURL()})) {
      GregorMutater mutater =
          new GregorMutater(
              className -> readClass(loader, className),
              method -> !SKIPPED_METHODS.contains(method.getName()),
              Mutator.newDefaults());
      for (String className : List.of(arguments).subList(2, arguments.length)) {
        for (MutationDetails mutation : mutater.findMutations(ClassName.fromString(className))) {
          // A name has no line number, so it outlasts edits to other methods.
          String method =
              className.replaceAll(".*[.$]", "")
                  + "."
                  + mutation.getMethod().replaceAll("^lambda\\$|\\$\\d+$|[<>]", "");
          String name = method + "-" + mutantCounts.merge(method, 1, Integer::sum);
          Path mutantJar = Files.copy(libraryJar, Path.of(arguments[1], name + ".jar"));
          try (FileSystem jar = FileSystems.newFileSystem(mutantJar)) {
            Files.write(
                jar.getPath(getClassFile(className)),
                mutater.getMutation(mutation.getId()).getBytes());
          }
          System.out.println(
              String.join(
                  "\t",
                  name,
                  mutation.getFilename(),
                  Integer.toString(mutation.getLineNumber()),
                  mutation.getDescription()));
        }
      }
    }
  }

  private static Optional<byte[]> readClass(ClassLoader loader, String className) {
    try (InputStream stream = loader.getResourceAsStream(getClassFile(className))) {
      return stream == null ? Optional.empty() : Optional.of(stream.readAllBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static String getClassFile(String className) {
    return className.replace('.', '/') + ".class";
  }
}
