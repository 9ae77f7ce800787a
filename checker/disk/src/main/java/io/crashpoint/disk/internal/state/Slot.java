package io.crashpoint.disk.internal.state;

import org.jspecify.annotations.Nullable;

/** A name in the directory {@code inode}. */
public record Slot(int inode, String name) {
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
