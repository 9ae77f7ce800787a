package io.crashpoint.rocksdb.engine;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a table file for ingestion, like {@code SstFileWriter}. */
public final class TableWriter implements Closeable {
  private final List<Mutation> mutations = new ArrayList<>();
  private @Nullable FileChannel file;

  public void openFile(Path path) throws IOException {
    close();
    mutations.clear();
    file = RecordFiles.createFile(path);
  }

  public void addMutation(Mutation mutation) throws IOException {
    requireFile();
    if (!mutations.isEmpty()
        && Arrays.compareUnsigned(mutation.key(), mutations.get(mutations.size() - 1).key()) <= 0) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "Keys must be added in strict ascending order.");
    }
    mutations.add(mutation);
  }

  public void finishFile() throws IOException {
    FileChannel openFile = requireFile();
    if (mutations.isEmpty()) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "Cannot create sst file with no entries");
    }
    try (openFile) {
      RecordFiles.appendBytes(openFile, RecordFiles.encodeTable(mutations, true));
      openFile.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private FileChannel requireFile() throws IOException {
    if (file == null || !file.isOpen()) {
      throw new StatusException(StatusException.Code.INVALID_ARGUMENT, "File is not opened");
    }
    return file;
  }
}
