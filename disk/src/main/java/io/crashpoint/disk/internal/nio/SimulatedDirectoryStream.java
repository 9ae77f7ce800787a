package io.crashpoint.disk.internal.nio;

import io.crashpoint.disk.internal.live.OpenFile;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/**
 * The entries that a directory had when it was opened. It holds a descriptor, and ends when it is
 * closed.
 */
final class SimulatedDirectoryStream implements DirectoryStream<Path> {
  private final OpenFile directory;
  private final List<Path> entries;
  private final Filter<? super Path> filter;
  private boolean hasIterator;
  private boolean isClosed;

  SimulatedDirectoryStream(OpenFile directory, List<Path> entries, Filter<? super Path> filter) {
    this.directory = directory;
    this.entries = entries;
    this.filter = filter;
  }

  @Override
  public Iterator<Path> iterator() {
    if (isClosed || hasIterator) {
      throw new IllegalStateException("The directory stream is closed or was already iterated");
    }
    hasIterator = true;
    return entries.stream().filter(this::acceptsEntry).iterator();
  }

  private boolean acceptsEntry(Path entry) {
    try {
      return !isClosed && filter.accept(entry);
    } catch (IOException exception) {
      throw new DirectoryIteratorException(exception);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    directory.closeFile();
  }
}
