package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Calls every public method of the running JDK's file API from a generated class. Rewritten, each
 * call gives the real file system's result, or is an escape that names it.
 */
class FileApiTest {
  /** Values, callbacks, and the types that only a watch service or a real directory returns. */
  private static final String TYPES_WITHOUT_DISK_ACCESS =
      ".*(Exception|Option|Permission|Visitor|VisitResult|AccessMode|\\$Filter|Watch\\w+(\\$\\w+)?|SecureDirectoryStream)";

  /** The methods whose result describes the machine, so that only their success is compared. */
  private static final String MACHINE_METHODS =
      "hashCode|toString|name|type|getScheme|get\\w+Space|get(Root|Name|NameCount)|subpath|compareTo|relativize";

  @TempDir Path home;

  private static List<Method> listMethods() throws Exception {
    List<Class<?>> types =
        new ArrayList<>(
            List.of(FileChannel.class, AsynchronousFileChannel.class, FileSystemProvider.class));
    try (Stream<Path> files = Files.list(Path.of(URI.create("jrt:/java.base/java/nio/file")))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        types.add(
            Class.forName(
                "java.nio.file." + file.getFileName().toString().replace(".class", ""),
                false,
                null));
      }
    }
    return types.stream()
        .filter(
            type ->
                Modifier.isPublic(type.getModifiers())
                    && !type.getName().matches(TYPES_WITHOUT_DISK_ACCESS))
        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
        .filter(method -> Modifier.isPublic(method.getModifiers()) && !method.isBridge())
        .distinct()
        .sorted(Comparator.comparing(Method::toString))
        .toList();
  }

  private static byte[] generateCaller(String name, List<Method> methods) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    for (int index = 0; index < methods.size(); index++) {
      Method method = methods.get(index);
      Class<?> owner = method.getDeclaringClass();
      boolean isStatic = Modifier.isStatic(method.getModifiers());
      String descriptor = Type.getMethodDescriptor(method);
      String callerDescriptor =
          isStatic ? descriptor : "(" + Type.getDescriptor(owner) + descriptor.substring(1);
      MethodVisitor code =
          writer.visitMethod(
              Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC,
              "call" + index,
              callerDescriptor,
              null,
              null);
      int slot = 0;
      for (Type type : Type.getArgumentTypes(callerDescriptor)) {
        code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
        slot += type.getSize();
      }
      int instanceOpcode = owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
      code.visitMethodInsn(
          isStatic ? Opcodes.INVOKESTATIC : instanceOpcode,
          Type.getInternalName(owner),
          method.getName(),
          descriptor,
          owner.isInterface());
      code.visitInsn(Type.getReturnType(method).getOpcode(Opcodes.IRETURN));
      code.visitMaxs(0, 0);
    }
    return writer.toByteArray();
  }

  /** Returns the result or exception of a call, and the files after it. */
  private static String describeCall(ClassLoader loader, int index, Method method, Path root)
      throws Exception {
    Method caller =
        Stream.of(loader.loadClass("Caller").getMethods())
            .filter(candidate -> candidate.getName().equals("call" + index))
            .findFirst()
            .orElseThrow();
    Path directory = Files.createDirectory(root.resolve("call" + index));
    String outcome;
    try (FileArguments arguments = new FileArguments(directory, method.getName())) {
      Object result = caller.invoke(null, arguments.createArguments(caller.getParameterTypes()));
      boolean isValue =
          result instanceof Number
              || result instanceof Boolean
              || result instanceof String
              || result instanceof Path;
      outcome =
          isValue && !method.getName().matches(MACHINE_METHODS) ? result.toString() : "returned";
      if (result instanceof Path path) {
        assertThat(path.getFileSystem()).isSameAs(root.getFileSystem());
      }
    } catch (InvocationTargetException exception) {
      outcome = exception.getCause().getClass().getName();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return (outcome + " " + files.sorted().toList())
          .replace(directory.toString(), "")
          .replaceAll("size\\d+", "temporary");
    }
  }

  @Test
  void everyMethodIsSimulatedOrEscapesByName() throws Exception {
    List<Method> methods = listMethods();
    Path jar =
        FixtureBundle.writeJar(
            home.resolve("targets/fixture/library/caller.jar"),
            Map.of("Caller.class", generateCaller("Caller", methods)),
            0);
    Sandbox sandbox = Sandbox.getCurrent();
    List<String> problems = new ArrayList<>();
    Set<String> escapes = new TreeSet<>();
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home));
        URLClassLoader realLoader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      for (int index = 0; index < methods.size(); index++) {
        Method method = methods.get(index);
        Path root = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE).getRoot();
        sandbox.resetRun();
        sandbox.enterTask(FixtureBundle.createEnvironment(root, 1));
        String actual =
            describeCall(target.getTarget().getClass().getClassLoader(), index, method, root);
        sandbox.exitTask();
        if (sandbox.getEscape() == null) {
          String expected = describeCall(realLoader, index, method, home.toRealPath());
          if (!actual.equals(expected)) {
            problems.add(method + ": " + actual + ", expected " + expected);
          }
        } else if (sandbox.getEscape().contains(method.getName())) {
          escapes.add(method.getName());
        } else {
          problems.add(method + ": " + sandbox.getEscape());
        }
      }
    } finally {
      sandbox.resetRun();
    }
    System.out.println(methods.size() + " file methods on Java " + Runtime.version().feature());
    assertThat(problems).isEmpty();
    assertThat(escapes)
        .containsExactly(
            "close",
            "createSymbolicLink",
            "createTempDirectory",
            "createTempFile",
            "get",
            "getFileSystem",
            "getPath",
            "getUserPrincipalLookupService",
            "newFileSystem",
            "newWatchService",
            "of",
            "readSymbolicLink",
            "register",
            "toUri");
  }

  @Test
  void simulatedThreadAwaitsAnAsynchronousCall() throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThat(
              new FixtureNode(1).callMethod(target, "ThreadedFileLibrary.useAsynchronousChannel"))
          .isEqualTo(List.of(false, 0L, 5, true, AsynchronousCloseException.class));
    }
  }
}
