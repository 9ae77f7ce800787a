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
final class OpenMode {
  /** One bit for each {@link StandardOpenOption}, by ordinal. */
  private int optionBits;

  private boolean isDirect;

  OpenMode(Set<? extends OpenOption> options) {
    // One call on the set, whose class varies, is cheaper than the calls of an iterator.
    for (Object option : options.toArray()) {
      if (option instanceof StandardOpenOption standard) {
        optionBits |= 1 << standard.ordinal();
      } else if (option.getClass().getName().equals("com.sun.nio.file.ExtendedOpenOption")
          && option.toString().equals("DIRECT")) {
        isDirect = true;
      } else if (!(option instanceof LinkOption)) {
        throw Unsupported.createException("the open option " + option);
      }
    }
    if (hasOption(APPEND) && (hasOption(READ) || hasOption(TRUNCATE_EXISTING))) {
      throw new IllegalArgumentException("APPEND is not allowed with READ or TRUNCATE_EXISTING");
    }
  }

  private boolean hasOption(StandardOpenOption option) {
    return (optionBits & 1 << option.ordinal()) != 0;
  }

  boolean isWritable() {
    return hasOption(WRITE) || isAppending();
  }

  boolean isReadable() {
    return hasOption(READ) || !isWritable();
  }

  boolean isAppending() {
    return hasOption(APPEND);
  }

  boolean isSynchronous() {
    return hasOption(DSYNC) || syncsMetadata();
  }

  boolean syncsMetadata() {
    return hasOption(SYNC);
  }

  boolean isDirect() {
    return isDirect;
  }

  OpenFile openFile(
      DirectoryCalls calls, Location location, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    OpenFile file = openOrCreateFile(calls, location, permissions);
    if (isDirect) {
      file.enableDirectIo();
    }
    if (hasOption(DELETE_ON_CLOSE)) {
      file.markDeletedOnClose();
      try {
        calls.deleteEntry(
            new Location(
                location.spelling(), location.directory(), location.name(), file.getInode()));
      } catch (IOException e) {
        // On Linux the JDK unlinks the file at once, and ignores a failure.
        file.getGate().recordDiscardedException(e);
      }
    }
    return file;
  }

  private OpenFile openOrCreateFile(
      DirectoryCalls calls, Location location, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    if (!isWritable()) {
      return calls.openFile(location);
    }
    Inode inode = location.inode();
    if (hasOption(CREATE_NEW) || (inode == null && hasOption(CREATE))) {
      return calls.createFile(location, permissions);
    } else if (inode != null && inode.isDirectory()) {
      throw new FileSystemException(location.text(), null, "Is a directory");
    }
    OpenFile file = calls.openFile(location);
    if (hasOption(TRUNCATE_EXISTING)) {
      try {
        file.truncateTo(0);
      } catch (IOException e) {
        file.closeFile();
        // The truncation is a flag of the open call.
        throw new FileSystemException(location.text(), null, e.getMessage());
      }
    }
    return file;
  }
}
