package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Hashes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The permissions and the modification time. A change is durable at once, which is one of the
 * outcomes that a real file system allows.
 */
public record Attributes(Set<PosixFilePermission> permissions, long modifiedMillis) {
  static final Attributes OF_FILE = new Attributes(PosixFilePermissions.fromString("rw-r--r--"), 0);
  static final Attributes OF_DIRECTORY =
      new Attributes(PosixFilePermissions.fromString("rwxr-xr-x"), 0);

  /** Returns the attributes of a new inode, under the umask 022. */
  public static Attributes createInitial(
      boolean isDirectory, @Nullable Set<PosixFilePermission> requestedPermissions) {
    if (requestedPermissions == null) {
      return isDirectory ? OF_DIRECTORY : OF_FILE;
    }
    Set<PosixFilePermission> permissions = EnumSet.copyOf(OF_DIRECTORY.permissions);
    permissions.retainAll(requestedPermissions);
    return new Attributes(permissions, 0);
  }

  // Written out because the generated methods cost tens of milliseconds at JVM start.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Attributes attributes
        && modifiedMillis == attributes.modifiedMillis
        && permissions.equals(attributes.permissions);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getHash());
  }

  /**
   * Returns 0 for the default permissions. It omits the time, which would make all disks differ.
   */
  long getHash() {
    if (permissions.equals(OF_FILE.permissions) || permissions.equals(OF_DIRECTORY.permissions)) {
      return 0;
    }
    long bits = 0;
    for (PosixFilePermission permission : permissions) {
      bits |= 1L << permission.ordinal();
    }
    return Hashes.combineHashes(bits, 0);
  }
}
