package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.Slot;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * A resolved path: a name in an existing directory.
 *
 * @param inode what the name refers to, or null
 */
public record Location(PathName spelling, Inode directory, String name, @Nullable Inode inode) {
  /** Returns the path as the caller spelled it, for error messages. */
  public String text() {
    return spelling.toString();
  }

  public Inode requireInode() throws NoSuchFileException {
    if (inode == null) {
      throw new NoSuchFileException(text());
    }
    return inode;
  }

  String getPath() {
    return inode == null || inode.linkCount > 1
        ? Namespace.joinPath(directory.path, name)
        : inode.path;
  }

  Slot getSlot() {
    return new Slot(directory.id, name);
  }

  /** Returns whether the path is the root or ends in "." or "..", so it names no entry. */
  boolean isAlias() {
    return name.equals(".") || name.equals("..");
  }
}
