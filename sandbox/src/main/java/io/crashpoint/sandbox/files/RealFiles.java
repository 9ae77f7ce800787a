package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.sandbox.runtime.Escapes;
import java.io.File;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stops the calls that would reach the real disk. The one exception is the extraction of a native
 * library, which JNI can load only from a real file.
 */
public final class RealFiles {
  private static final Pattern NATIVE_LIBRARY =
      Pattern.compile(".*\\.(so|dylib|jnilib|dll)(\\.lck)?");

  /**
   * Matches the {@code Class.member} names of the writers that a library may call by reflection.
   */
  private static final Pattern REFLECTED_WRITER =
      Pattern.compile(
          "java\\.(io\\.(FileOutputStream|FileWriter|RandomAccessFile)|util\\.logging\\.FileHandler)\\.<init>"
              + "|java\\.io\\.File\\.(create|mkdir|delete|renameTo|set)\\w*");

  private RealFiles() {}

  /** Runs before a call that always uses a real file. */
  public static void checkCall(@Nullable Object[] arguments, String action) {
    if (Arrays.stream(arguments).noneMatch(RealFiles::isNativeLibrary)) {
      throw Escapes.blockEscape(action);
    }
  }

  /** Runs before a call that uses a real file only if one of its paths is real. */
  public static void checkPaths(@Nullable Object[] arguments, String action) {
    for (Object argument : arguments) {
      if (argument instanceof Path path && !(path.getFileSystem() instanceof DiskFileSystem)) {
        checkCall(arguments, action);
      }
    }
  }

  /** Runs before {@code member} is invoked by reflection, which no rewriting redirects. */
  public static void checkReflection(Executable member, @Nullable Object @Nullable [] arguments) {
    Class<?> owner = member.getDeclaringClass();
    if (owner.getClassLoader() != null) {
      return;
    }
    String name =
        owner.getName() + '.' + (member instanceof Constructor ? "<init>" : member.getName());
    String action =
        "reflective call of " + name + ", which reaches the real disk; call it directly";
    if (REFLECTED_WRITER.matcher(name).matches()) {
      throw Escapes.blockEscape(action);
    } else if (arguments != null && (owner == Files.class || owner == FileChannel.class)) {
      checkPaths(arguments, action);
    }
  }

  private static boolean isNativeLibrary(@Nullable Object argument) {
    return (argument instanceof String || argument instanceof File || argument instanceof Path)
        && NATIVE_LIBRARY.matcher(argument.toString()).matches();
  }
}
