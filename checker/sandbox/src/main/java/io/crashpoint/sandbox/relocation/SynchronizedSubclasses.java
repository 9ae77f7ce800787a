package io.crashpoint.sandbox.relocation;

import io.crashpoint.sandbox.concurrent.MonitorCalls;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Generates subclasses of the JDK classes that use a monitor. Each method that enters it in Java 17
 * is overridden by one that first enters the simulated monitor of the same object. So no thread
 * ever waits for the real monitor, which a suspended thread may hold.
 */
public final class SynchronizedSubclasses {
  /** The classes that a threaded target instantiates and extends as their subclasses. */
  public static final Set<String> CLASSES =
      Set.of(
          "java/io/BufferedInputStream",
          "java/io/BufferedOutputStream",
          "java/io/BufferedReader",
          "java/io/BufferedWriter",
          "java/io/ByteArrayInputStream",
          "java/io/ByteArrayOutputStream",
          "java/io/CharArrayWriter",
          "java/io/DataOutputStream",
          "java/io/FileReader",
          "java/io/FileWriter",
          "java/io/InputStreamReader",
          "java/io/LineNumberReader",
          "java/io/OutputStreamWriter",
          "java/io/PrintStream",
          "java/io/PrintWriter",
          "java/io/PushbackReader",
          "java/io/Reader",
          "java/io/Writer",
          "java/util/Observable",
          "java/util/Properties",
          "java/util/Stack");

  private static final int VISIBILITY = Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED;

  private SynchronizedSubclasses() {}

  /** Returns whether the class with the binary name {@code name} is one of the subclasses. */
  public static boolean isSubclass(String name) {
    String internalName = name.replace('.', '/');
    return Relocation.isRelocated(internalName)
        && CLASSES.contains(internalName.substring(Sandbox.RELOCATION_PREFIX.length()));
  }

  /**
   * Follows a call of {@code owner.name}, and wraps a reader or writer that the JDK has created.
   */
  public static void wrapResult(MethodVisitor code, String owner, String name) {
    String kind =
        switch (owner + '.' + name) {
          case "java/nio/file/Files.newBufferedReader", "java/nio/channels/Channels.newReader" ->
              "Reader";
          case "java/nio/file/Files.newBufferedWriter", "java/nio/channels/Channels.newWriter" ->
              "Writer";
          default -> null;
        };
    if (kind != null) {
      String wrapper = Sandbox.RELOCATION_PREFIX + "java/io/Buffered" + kind;
      code.visitTypeInsn(Opcodes.NEW, wrapper);
      code.visitInsn(Opcodes.DUP_X1);
      code.visitInsn(Opcodes.SWAP);
      // A buffer of one character leaves the storage calls unchanged.
      code.visitInsn(Opcodes.ICONST_1);
      code.visitMethodInsn(
          Opcodes.INVOKESPECIAL, wrapper, "<init>", "(Ljava/io/" + kind + ";I)V", false);
    }
  }

  static ClassNode createSubclass(ClassNode original) {
    ClassNode subclass = new ClassNode();
    subclass.visit(
        Opcodes.V17,
        original.access,
        Sandbox.RELOCATION_PREFIX + original.name,
        null,
        original.name,
        null);
    boolean hasLockField = original.name.endsWith("Reader") || original.name.endsWith("Writer");
    Set<String> seenMethods = new HashSet<>();
    for (ClassNode owner = original;
        owner != null;
        owner = JdkClassFiles.findClass(owner.superName)) {
      for (MethodNode method : owner.methods) {
        if ((method.access & VISIBILITY) == 0
            || (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_FINAL)) != 0
            || !seenMethods.add(method.name + method.desc)) {
          continue;
        }
        if (method.name.equals("<init>")) {
          if (owner.name.equals(original.name)) {
            addConstructor(subclass, method);
          }
        } else if (entersMonitor(owner, method)) {
          addLockingMethod(subclass, method, hasLockField);
        } else if (callsStreamCoder(method)) {
          addLockingMethod(subclass, method, false);
        }
      }
    }
    return subclass;
  }

  /** Includes the methods of {@code owner} that {@code method} calls and no subclass overrides. */
  private static boolean entersMonitor(ClassNode owner, MethodNode method) {
    Set<String> calledMethods = new HashSet<>();
    JdkClassFiles.listCalls(method)
        .forEach(call -> calledMethods.add(call.owner + call.name + call.desc));
    return hasMonitorCode(method)
        || owner.methods.stream()
            .filter(other -> (other.access & VISIBILITY) == 0)
            .filter(other -> calledMethods.contains(owner.name + other.name + other.desc))
            .anyMatch(SynchronizedSubclasses::hasMonitorCode);
  }

  private static boolean hasMonitorCode(MethodNode method) {
    return (method.access & Opcodes.ACC_SYNCHRONIZED) != 0
        || Stream.of(method.instructions.toArray())
            .anyMatch(instruction -> instruction.getOpcode() == Opcodes.MONITORENTER);
  }

  /** The JDK's encoder or decoder enters the monitor of the writer or reader that owns it. */
  private static boolean callsStreamCoder(MethodNode method) {
    return JdkClassFiles.listCalls(method).stream()
        .anyMatch(call -> call.owner.startsWith("sun/nio/cs/Stream"));
  }

  private static void addConstructor(ClassNode subclass, MethodNode method) {
    GeneratorAdapter code = startMethod(subclass, method);
    emitSuperCall(code, subclass, method);
    code.returnValue();
    code.endMethod();
  }

  private static void addLockingMethod(
      ClassNode subclass, MethodNode method, boolean usesLockField) {
    GeneratorAdapter code = startMethod(subclass, method);
    if (method.name.startsWith("print") && method.desc.equals("(Ljava/lang/Object;)V")) {
      // The JDK calls toString before it enters the monitor. The reverse order could deadlock.
      code.loadArg(0);
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          "java/lang/String",
          "valueOf",
          "(Ljava/lang/Object;)Ljava/lang/String;",
          false);
      code.storeArg(0);
    }
    emitMonitorCode(code, subclass, usesLockField, Opcodes.MONITORENTER);
    Label start = code.mark();
    emitSuperCall(code, subclass, method);
    if (method.desc.matches(".*\\)Ljava/util/(List)?Iterator;")) {
      Type iteratorType = Type.getReturnType(method.desc);
      code.loadThis();
      code.push(iteratorType);
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(MonitorCalls.class),
          "synchronizeIterator",
          "(Ljava/lang/Object;Ljava/lang/Object;Ljava/lang/Class;)Ljava/lang/Object;",
          false);
      code.checkCast(iteratorType);
    }
    Label end = code.mark();
    emitMonitorCode(code, subclass, usesLockField, Opcodes.MONITOREXIT);
    code.returnValue();
    code.visitTryCatchBlock(start, end, code.mark(), null);
    code.visitFrame(
        Opcodes.F_NEW, 1, new Object[] {subclass.name}, 1, new Object[] {"java/lang/Throwable"});
    emitMonitorCode(code, subclass, usesLockField, Opcodes.MONITOREXIT);
    code.throwException();
    // A class reader needs these sizes to parse the frame.
    int slotCount = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
    code.visitMaxs(slotCount + 2, slotCount);
  }

  private static GeneratorAdapter startMethod(ClassNode subclass, MethodNode method) {
    int access = method.access & VISIBILITY;
    return new GeneratorAdapter(
        subclass.visitMethod(access, method.name, method.desc, null, null),
        access,
        method.name,
        method.desc);
  }

  private static void emitSuperCall(GeneratorAdapter code, ClassNode subclass, MethodNode method) {
    code.loadThis();
    code.loadArgs();
    code.visitMethodInsn(
        Opcodes.INVOKESPECIAL, subclass.superName, method.name, method.desc, false);
  }

  private static void emitMonitorCode(
      GeneratorAdapter code, ClassNode subclass, boolean usesLockField, int opcode) {
    code.loadThis();
    if (usesLockField) {
      code.visitFieldInsn(Opcodes.GETFIELD, subclass.name, "lock", "Ljava/lang/Object;");
    }
    code.visitInsn(opcode);
  }
}
