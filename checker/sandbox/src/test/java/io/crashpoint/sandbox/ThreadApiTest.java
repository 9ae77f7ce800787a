package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.fixture.LaterApiLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks the thread APIs of the running JDK. Continuous integration also runs this on JDK 25. */
class ThreadApiTest {
  private static final Pattern API_CLASSES =
      Pattern.compile(
          "java/(lang/(Thread|ThreadGroup|\\w*ThreadLocal|ScopedValue)(\\$.*)?|util/concurrent/.*)\\.class");

  /** These stay the JDK's own, because they neither block nor use a thread. */
  private static final Pattern THREAD_FREE_CALLS =
      Pattern.compile(
          "java/(lang/Thread\\$State|util/concurrent/(atomic/.*|\\w+Exception|ConcurrentMap|Callable|CompletionStage|Executor))\\..*"
              + "|java/util/concurrent/TimeUnit\\.(to|value|of|convert).*");

  private static final Pattern EXPECTED_ESCAPES =
      Pattern.compile(
          "Thread\\.(activeCount|enumerate|stop|suspend|resume|countStackFrames)"
              + "|ThreadGroup\\.(?!get|uncaught|toString|<init>).*|StructuredTaskScope.*"
              + "|ForkJoinPool\\.(schedule.*|.*Delayed.*|.*Timeout|externalSubmit|setParallelism|invokeAllUn.*)"
              + "|ForkJoinTask\\.(quietlyJoin.*|adaptInterruptible)|ForkJoinWorkerThread\\.getQueuedTaskCount");

  @TempDir Path home;

  @Test
  void everyPublicMethodIsSimulatedOrAnEscapeThatNamesIt() throws Exception {
    List<MethodInsnNode> calls = listPublicCalls();
    Map<String, byte[]> callers = new TreeMap<>();
    for (int index = 0; index < calls.size(); index++) {
      String name = FixtureBundle.PACKAGE.replace('.', '/') + "/Caller" + index;
      callers.put(name + ".class", generateCaller(name, calls.get(index)));
    }
    TargetBundle bundle =
        new TargetBundle(
            "callers",
            FixtureBundle.createBundle(home, ThreadMode.SIMULATED).adapterJars(),
            List.of(FixtureBundle.writeJar(home.resolve("callers.jar"), callers, 0)),
            List.of());
    List<String> escapes = new ArrayList<>();

    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      for (int index = 0; index < calls.size(); index++) {
        MethodInsnNode call = calls.get(index);
        String description = call.owner + "." + call.name + call.desc;
        try {
          new FixtureNode(1).callMethod(target, "Caller" + index + ".call");
        } catch (IllegalStateException escape) {
          String simpleName = call.owner.substring(call.owner.lastIndexOf('/') + 1);
          assertThat(escape).hasMessageContaining(simpleName);
          if (!call.name.equals("<init>")
              && !escape.getMessage().contains("NoClassDefFoundError")) {
            assertThat(escape).hasMessageContaining(simpleName + "." + call.name);
          }
          escapes.add(simpleName + "." + call.name);
        } catch (CompletionException rejectedArguments) {
          assertThat(rejectedArguments.getCause())
              .as(description)
              .isNotInstanceOf(LinkageError.class);
        }
        if (keepsCall(target, "Caller" + index, call)) {
          assertThat(description).matches(THREAD_FREE_CALLS);
        }
      }
    }

    System.out.printf("%d methods and constructors, %d escapes%n", calls.size(), escapes.size());
    assertThat(calls).hasSizeGreaterThan(1500);
    assertThat(escapes).filteredOn(EXPECTED_ESCAPES.asMatchPredicate().negate()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "useBuilders | [false, true, false, true, [worker-5, worker-5, worker-6], false, true, true, true, [worker-5, worker-5, worker-6]]",
        "closeExecutors | [true true, false true, false true]",
        "inspectFutures | [RUNNING, -, -, SUCCESS, 7, -, FAILED, -, java.io.IOException, CANCELLED, -, -]",
        "useScopedValue | unbound bound unbound",
        "removeLastElement | 2 [1]"
      })
  void laterApiBehavesAsOnJdk25(String method, String expected) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThat(new FixtureNode(1).callMethod(target, "LaterApiLibrary." + method))
          .isEqualTo(expected);
    }
    if (Runtime.version().feature() >= 25) {
      assertThat(LaterApiLibrary.class.getMethod(method).invoke(null)).isEqualTo(expected);
    }
  }

  private static List<MethodInsnNode> listPublicCalls() throws Exception {
    Path root =
        FileSystems.getFileSystem(java.net.URI.create("jrt:/")).getPath("/modules/java.base");
    List<MethodInsnNode> calls = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (String file :
          files
              .map(path -> root.relativize(path).toString())
              .filter(API_CLASSES.asMatchPredicate())
              .distinct()
              .toList()) {
        Class<?> type = Class.forName(file.replace(".class", "").replace('/', '.'), false, null);
        if (Modifier.isPublic(type.getModifiers())) {
          addCalls(type, calls);
        }
      }
    }
    return calls;
  }

  private static void addCalls(Class<?> type, List<MethodInsnNode> calls) {
    String owner = Type.getInternalName(type);
    for (Constructor<?> constructor : type.getConstructors()) {
      if (!Modifier.isAbstract(type.getModifiers())) {
        calls.add(
            new MethodInsnNode(
                Opcodes.INVOKESPECIAL,
                owner,
                "<init>",
                Type.getConstructorDescriptor(constructor)));
      }
    }
    int instanceOpcode = type.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    for (Method method : type.getDeclaredMethods()) {
      if (Modifier.isPublic(method.getModifiers())) {
        int opcode =
            Modifier.isStatic(method.getModifiers()) ? Opcodes.INVOKESTATIC : instanceOpcode;
        calls.add(
            new MethodInsnNode(
                opcode,
                owner,
                method.getName(),
                Type.getMethodDescriptor(method),
                type.isInterface()));
      }
    }
  }

  /**
   * The JVM links a call before it looks at the receiver, so null and zero suffice as arguments.
   */
  private static byte[] generateCaller(String name, MethodInsnNode call) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    MethodVisitor code =
        writer.visitMethod(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, "call", "()V", null, null);
    if (call.name.equals("<init>")) {
      code.visitTypeInsn(Opcodes.NEW, call.owner);
    } else if (call.getOpcode() != Opcodes.INVOKESTATIC) {
      code.visitInsn(Opcodes.ACONST_NULL);
    }
    for (Type type : Type.getArgumentTypes(call.desc)) {
      code.visitInsn(
          switch (type.getSort()) {
            case Type.OBJECT, Type.ARRAY -> Opcodes.ACONST_NULL;
            case Type.LONG -> Opcodes.LCONST_0;
            case Type.FLOAT -> Opcodes.FCONST_0;
            case Type.DOUBLE -> Opcodes.DCONST_0;
            default -> Opcodes.ICONST_0;
          });
    }
    call.accept(code);
    code.visitInsn(Opcodes.RETURN);
    code.visitMaxs(0, 0);
    return writer.toByteArray();
  }

  private static boolean keepsCall(LoadedTarget target, String caller, MethodInsnNode call)
      throws ClassNotFoundException {
    ClassNode node = new ClassNode();
    new ClassReader(
            ((TargetClassLoader) target.getClassLoader())
                .rewriteClass(FixtureBundle.PACKAGE + "." + caller))
        .accept(node, 0);
    return node.methods.stream()
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .anyMatch(
            instruction ->
                instruction instanceof MethodInsnNode other && other.owner.equals(call.owner));
  }
}
