package io.crashpoint.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.crashpoint.rocksdb.binding.HandleTable;
import io.crashpoint.rocksdb.binding.NativeMethodRewriter;
import io.crashpoint.rocksdb.binding.NativeMethods;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Loads rocksdbjni and the package {@code program} with the real or the emulated engine. */
public final class Engine extends URLClassLoader {
  private static final String PROGRAM_PREFIX = "io.crashpoint.rocksdb.program.";
  private static final HandleTable HANDLES = new HandleTable(null);

  /** The release under test; {@code -Dcrashpoint.rocksdbjni=JAR} selects another. */
  private static final URL[] CLASS_PATH = {findJar(), locateClass(Engine.class)};

  static final ThreadLocal<TestHost> HOST = ThreadLocal.withInitial(TestHost::new);
  static final Engine REAL = new Engine(false);
  static final Engine EMULATED = new Engine(true);

  private final boolean emulated;

  private Engine(boolean emulated) {
    super(CLASS_PATH, Engine.class.getClassLoader());
    this.emulated = emulated;
  }

  public static Object callNative(Class<?> owner, String method, Object[] arguments)
      throws Exception {
    return NativeMethods.callNative(HOST.get(), HANDLES, owner, method, arguments);
  }

  public static boolean isEmulated(Class<?> type) {
    return ((Engine) type.getClassLoader()).emulated;
  }

  /** Asserts that a static method of a program gives the same lines on both engines. */
  static void assertSameResults(Path directory, String program, String method, Object... arguments)
      throws Throwable {
    List<String> expected = REAL.runProgram(directory, program, method, arguments);
    assertThat(expected).isNotEmpty();
    assertIterableEquals(expected, EMULATED.runProgram(directory, program, method, arguments));
  }

  /** Calls a static method whose first parameter is an empty directory. */
  @SuppressWarnings("unchecked")
  List<String> runProgram(Path directory, String program, String method, Object... arguments)
      throws Throwable {
    Path root = Files.createTempDirectory(directory, emulated ? "emulated" : "real");
    loadClass("org.rocksdb.RocksDB").getMethod("loadLibrary").invoke(null);
    try {
      return (List<String>)
          Stream.of(loadClass(PROGRAM_PREFIX + program).getMethods())
              .filter(candidate -> candidate.getName().equals(method))
              .findFirst()
              .orElseThrow()
              .invoke(null, Stream.concat(Stream.of(root), Stream.of(arguments)).toArray());
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    boolean isBinding = name.startsWith(NativeMethodRewriter.PACKAGE_PREFIX);
    if (!isBinding && !name.startsWith(PROGRAM_PREFIX)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null || !isBinding || !emulated) {
      return loaded != null ? loaded : findClass(name);
    }
    URL resource = findResource(name.replace('.', '/') + ".class");
    if (resource == null) {
      throw new ClassNotFoundException(name);
    }
    try (InputStream input = resource.openStream()) {
      byte[] classFile = NativeMethodRewriter.rewriteClass(input.readAllBytes(), Engine.class);
      return defineClass(name, classFile, 0, classFile.length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** The native library must come from the release under test. */
  @Override
  public URL getResource(String name) {
    return findResource(name);
  }

  private static URL findJar() {
    String path = System.getProperty("crashpoint.rocksdbjni");
    try {
      return path == null ? locateClass(org.rocksdb.Status.class) : Path.of(path).toUri().toURL();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static URL locateClass(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
