package io.crashpoint.sandbox.files;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import io.crashpoint.sandbox.runtime.Overrides;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;

/** Replaces the methods of {@link File} that change permissions. */
public final class PermissionCalls {
  private PermissionCalls() {}

  @Replaces(File.class)
  public static boolean setReadOnly(File file) {
    return setWritable(file, false, false);
  }

  @Replaces(File.class)
  public static boolean setReadable(File file, boolean isAllowed) {
    return Overrides.hasOverride(file, "setReadable(ZZ)Z")
        ? file.setReadable(isAllowed, true)
        : setReadable(file, isAllowed, true);
  }

  @Replaces(File.class)
  public static boolean setReadable(File file, boolean isAllowed, boolean ownerOnly) {
    return changePermissions(
        file,
        isAllowed,
        ownerOnly ? Set.of(OWNER_READ) : Set.of(OWNER_READ, GROUP_READ, OTHERS_READ));
  }

  @Replaces(File.class)
  public static boolean setWritable(File file, boolean isAllowed) {
    return Overrides.hasOverride(file, "setWritable(ZZ)Z")
        ? file.setWritable(isAllowed, true)
        : setWritable(file, isAllowed, true);
  }

  @Replaces(File.class)
  public static boolean setWritable(File file, boolean isAllowed, boolean ownerOnly) {
    return changePermissions(
        file,
        isAllowed,
        ownerOnly ? Set.of(OWNER_WRITE) : Set.of(OWNER_WRITE, GROUP_WRITE, OTHERS_WRITE));
  }

  @Replaces(File.class)
  public static boolean setExecutable(File file, boolean isAllowed) {
    return Overrides.hasOverride(file, "setExecutable(ZZ)Z")
        ? file.setExecutable(isAllowed, true)
        : setExecutable(file, isAllowed, true);
  }

  @Replaces(File.class)
  public static boolean setExecutable(File file, boolean isAllowed, boolean ownerOnly) {
    return changePermissions(
        file,
        isAllowed,
        ownerOnly ? Set.of(OWNER_EXECUTE) : Set.of(OWNER_EXECUTE, GROUP_EXECUTE, OTHERS_EXECUTE));
  }

  private static boolean changePermissions(
      File file, boolean isAllowed, Set<PosixFilePermission> changed) {
    return FileCalls.tryCall(
        file,
        path -> {
          Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
          permissions.removeAll(changed);
          if (isAllowed) {
            permissions.addAll(changed);
          }
          return Files.setPosixFilePermissions(path, permissions);
        });
  }
}
