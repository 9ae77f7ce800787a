package io.crashpoint.disk.internal.state;

import org.jspecify.annotations.Nullable;

/**
 * A name in a directory. Slots whose name contains a slash cannot be files; they stand for the
 * other things that operations depend on.
 */
public record Slot(int inode, String name) {
  /** Stands for the name of {@code inode}, in whichever directory. */
  static Slot createLocationKey(int inode) {
    return new Slot(inode, "/location");
  }

  /** Stands for all entries of {@code directory}. */
  static Slot createEntriesKey(int directory) {
    return new Slot(directory, "/entries");
  }

  static Slot createSizeKey(int inode) {
    return new Slot(inode, "/size");
  }

  // Written out because the generated methods cost tens of milliseconds at JVM start.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slot slot && inode == slot.inode && name.equals(slot.name);
  }

  @Override
  public int hashCode() {
    return 31 * inode + name.hashCode();
  }
}
