package io.crashpoint.task;

import java.io.IOException;
import java.nio.file.Path;

/** Immutable data, named by the lower-case hexadecimal SHA-256 of its content. */
public interface ArtifactStore {
  byte[] readArtifact(String hash) throws IOException;

  /** Returns the hash. The artifact is stored before the result of the task that wrote it. */
  String writeArtifact(byte[] content) throws IOException;

  /** Returns a file with the artifact's content, which stays while its campaign is open. */
  Path locateArtifact(String hash) throws IOException;
}
