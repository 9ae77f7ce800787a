package io.crashpoint.disk.internal.nio;

import java.nio.file.DirectoryStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** The entries that a directory had when it was opened. */
final class SimulatedDirectoryStream implements DirectoryStream<Path> {
  private final List<Path> entries;
  private boolean isConsumed;

  SimulatedDirectoryStream(List<Path> entries) {
    this.entries = Collections.unmodifiableList(entries);
  }

  @Override
  public Iterator<Path> iterator() {
    if (isConsumed) {
      throw new IllegalStateException("The directory stream is closed or was already iterated");
    }
    isConsumed = true;
    return entries.iterator();
  }

  @Override
  public void close() {
    isConsumed = true;
  }
}
