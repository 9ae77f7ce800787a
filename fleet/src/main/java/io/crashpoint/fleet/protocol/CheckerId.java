package io.crashpoint.fleet.protocol;

import io.crashpoint.ledger.ArtifactTable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Names a build of Crashpoint. A campaign's client, coordinators and workers must have the same
 * one.
 */
public final class CheckerId {
  /** The header in which every request names its sender's build. */
  public static final String HEADER = "Crashpoint-Checker";

  private CheckerId() {}

  /** Returns a hash of Crashpoint's own jars on the class path. */
  public static String computeId() {
    List<String> hashes = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (new File(entry).getName().matches("crashpoint-.*\\.jar")) {
        try {
          hashes.add(ArtifactTable.computeHash(Files.readAllBytes(Path.of(entry))));
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    }
    Collections.sort(hashes);
    return ArtifactTable.computeHash(String.join("", hashes).getBytes(StandardCharsets.UTF_8))
        .substring(0, 16);
  }
}
