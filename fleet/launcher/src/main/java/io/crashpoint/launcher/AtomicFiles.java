package io.crashpoint.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;

/** Writes files that no reader and no crash sees in part. */
public final class AtomicFiles {
  /** A draft that was modified more recently may belong to a running process. */
  private static final Duration ABANDONED_DRAFT_AGE = Duration.ofHours(1);

  private AtomicFiles() {}

  /** Durably replaces {@code file} with one that only its owner can read. */
  public static void replaceFile(Path file, String content) throws IOException {
    replaceFile(file, draft -> Files.writeString(draft, content));
  }

  /** Fills the empty file {@code draft}. */
  public interface Writer<E extends Exception> {
    void writeDraft(Path draft) throws IOException, E;
  }

  /**
   * Like {@link #replaceFile(Path, String)}; leaves {@code file} unchanged if {@code writer} fails.
   */
  public static <E extends Exception> void replaceFile(Path file, Writer<E> writer)
      throws IOException, E {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    // createTempFile sets the permissions rw-------.
    Path draft = Files.createTempFile(directory, file.getFileName() + ".", ".tmp");
    try {
      writer.writeDraft(draft);
      syncPath(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncPath(directory);
  }

  /**
   * Like {@link #replaceFile(Path, Writer)}, but a signal that ends the JVM deletes the draft. Also
   * deletes the drafts of {@code file} that killed processes have left.
   */
  public static <E extends Exception> void replaceLargeFile(Path file, Writer<E> writer)
      throws IOException, E {
    String draftPattern = Pattern.quote(file.getFileName() + ".") + "\\d+\\.tmp";
    long abandonedMillis = System.currentTimeMillis() - ABANDONED_DRAFT_AGE.toMillis();
    File[] abandonedDrafts =
        Objects.requireNonNull(file.toAbsolutePath().getParent())
            .toFile()
            .listFiles(
                other ->
                    other.getName().matches(draftPattern)
                        && other.lastModified() < abandonedMillis);
    for (File draft : Objects.requireNonNullElse(abandonedDrafts, new File[0])) {
      // Another user's draft may be undeletable, which must not fail this write.
      var unused = draft.delete();
    }
    replaceFile(
        file,
        draft -> {
          draft.toFile().deleteOnExit();
          writer.writeDraft(draft);
        });
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
