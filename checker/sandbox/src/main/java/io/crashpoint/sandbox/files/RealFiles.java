package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.sandbox.runtime.Escapes;
import java.io.File;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Formatter;
import java.util.Set;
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

  /** Their constructors write a real file if the first parameter names one. */
  private static final Set<Class<?>> PRINTERS =
      Set.of(PrintStream.class, PrintWriter.class, Formatter.class);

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
    if (isWriter(member)) {
      throw Escapes.blockEscape(describeReflection(member));
    } else if (arguments != null && takesPaths(member)) {
      checkPaths(arguments, describeReflection(member));
    }
  }

  /**
   * Returns {@code handle}, which a lookup has returned, with {@link #checkReflection} before it.
   */
  public static MethodHandle guardHandle(MethodHandle handle) throws ReflectiveOperationException {
    Executable member;
    try {
      member = MethodHandles.reflectAs(Executable.class, handle);
    } catch (IllegalArgumentException notDirect) {
      return handle; // A signature-polymorphic method, which uses no file.
    }
    if (!isWriter(member) && !takesPaths(member)) {
      return handle;
    }
    MethodHandle check =
        MethodHandles.lookup()
            .findStatic(
                RealFiles.class,
                "checkReflection",
                MethodType.methodType(void.class, Executable.class, Object[].class))
            .bindTo(member)
            .asCollector(Object[].class, handle.type().parameterCount())
            .asType(handle.type().changeReturnType(void.class));
    return MethodHandles.foldArguments(handle, check).withVarargs(handle.isVarargsCollector());
  }

  private static boolean isWriter(Executable member) {
    Class<?> owner = member.getDeclaringClass();
    if (PRINTERS.contains(owner)
        && member instanceof Constructor
        && member.getParameterCount() > 0) {
      return Set.of(String.class, File.class).contains(member.getParameterTypes()[0]);
    }
    return owner.getClassLoader() == null
        && REFLECTED_WRITER.matcher(formatMember(member)).matches();
  }

  private static boolean takesPaths(Executable member) {
    return member.getDeclaringClass() == Files.class
        || member.getDeclaringClass() == FileChannel.class;
  }

  private static String formatMember(Executable member) {
    return member.getDeclaringClass().getName()
        + '.'
        + (member instanceof Constructor ? "<init>" : member.getName());
  }

  private static String describeReflection(Executable member) {
    return "reflective call of "
        + formatMember(member)
        + ", which reaches the real disk; call it directly";
  }

  private static boolean isNativeLibrary(@Nullable Object argument) {
    return (argument instanceof String || argument instanceof File || argument instanceof Path)
        && NATIVE_LIBRARY.matcher(argument.toString()).matches();
  }
}
