package io.crashpoint.disk.internal.nio;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.disk.internal.live.DirectoryCalls;
import io.crashpoint.disk.internal.live.Inode;
import io.crashpoint.disk.internal.live.Location;
import io.crashpoint.disk.internal.live.OpenFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validated options of one open call. */
record OpenMode(Set<? extends OpenOption> options) {
  OpenMode {
    for (OpenOption option : options) {
      if (option == DELETE_ON_CLOSE
          || !(option instanceof StandardOpenOption || option instanceof LinkOption)) {
        throw Unsupported.createException("the open option " + option);
      }
    }
    if (options.contains(APPEND)
        && (options.contains(READ) || options.contains(TRUNCATE_EXISTING))) {
      throw new IllegalArgumentException("APPEND is not allowed with READ or TRUNCATE_EXISTING");
    }
  }

  boolean isWritable() {
    return options.contains(WRITE) || isAppending();
  }

  boolean isReadable() {
    return options.contains(READ) || !isWritable();
  }

  boolean isAppending() {
    return options.contains(APPEND);
  }

  boolean isSynchronous() {
    return options.contains(DSYNC) || syncsMetadata();
  }

  boolean syncsMetadata() {
    return options.contains(SYNC);
  }

  OpenFile openFile(
      DirectoryCalls calls, Location location, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    if (!isWritable()) {
      return calls.openFile(location);
    }
    Inode inode = location.inode();
    if (options.contains(CREATE_NEW) || (inode == null && options.contains(CREATE))) {
      return calls.createFile(location, permissions);
    } else if (inode != null && inode.isDirectory()) {
      throw new FileSystemException(location.text(), null, "Is a directory");
    }
    OpenFile file = calls.openFile(location);
    if (options.contains(TRUNCATE_EXISTING)) {
      try {
        file.truncateTo(0);
      } catch (IOException e) {
        file.closeFile();
        throw e;
      }
    }
    return file;
  }
}
