package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.concurrent.PortableStackTraces;
import io.crashpoint.sandbox.sockets.ProcessLoggers;
import io.crashpoint.sandbox.sockets.SimulatedServerSocket;
import io.crashpoint.sandbox.sockets.SimulatedSocket;
import io.crashpoint.sandbox.sockets.SocketCalls;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Redirects a target's stack traces and, with {@code sockets=simulated}, its sockets. */
final class RedirectRewriter extends CallInstrumenter {
  private static final Map<String, String> STACK_SUBCLASSES =
      Map.of(
          "java/io/ObjectOutputStream",
          Type.getInternalName(PortableStackTraces.FilteringOutputStream.class));

  private static final String REPLACE_DESCRIPTOR = "(Ljava/lang/Object;)Ljava/lang/Object;";

  private static final Map<String, Method> STACK_METHODS =
      Replacements.indexMethods(PortableStackTraces.class);

  /** A target without sockets does not load these classes. */
  private static final class Sockets {
    static final Map<String, String> SUBCLASSES =
        Map.of(
            "java/net/Socket",
            Type.getInternalName(SimulatedSocket.class),
            "java/net/ServerSocket",
            Type.getInternalName(SimulatedServerSocket.class));

    static final Map<String, Method> METHODS =
        Replacements.indexMethods(
            ProcessLoggers.class,
            SocketCalls.class,
            SocketCalls.ClientChannels.class,
            SocketCalls.ServerChannels.class);
  }

  private final ClassHierarchy hierarchy;
  private final Map<String, String> subclasses = new HashMap<>(STACK_SUBCLASSES);
  private final boolean simulatesSockets;
  private boolean isObjectOutputStream;

  RedirectRewriter(ClassVisitor next, ClassHierarchy hierarchy, boolean simulatesSockets) {
    super(next);
    this.hierarchy = hierarchy;
    this.simulatesSockets = simulatesSockets;
    if (simulatesSockets) {
      subclasses.putAll(Sockets.SUBCLASSES);
    }
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return call.name.equals("<init>")
        ? subclasses.containsKey(call.owner)
        : findReplacement(call) != null;
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    Method replacement = findReplacement(call);
    if (replacement == null) {
      next.visitMethodInsn(
          call.getOpcode(), subclasses.get(call.owner), call.name, call.desc, false);
    } else {
      CallRewriter.emitRuntimeCall(
          next,
          replacement.getDeclaringClass(),
          call.getOpcode() == Opcodes.INVOKESPECIAL ? "printSuperStackTrace" : call.name,
          Type.getMethodDescriptor(replacement));
    }
  }

  private @Nullable Method findReplacement(MethodInsnNode call) {
    boolean readsStack =
        call.name.endsWith("StackTrace")
            || call.owner.equals("java/lang/StackWalker")
            || (call.owner.startsWith("java/util/logging/") && call.name.equals("format"));
    boolean mayUseSocket =
        simulatesSockets
            && (call.owner.startsWith("java/n") || call.owner.equals("java/util/logging/Logger"));
    boolean isKeptSuperCall =
        call.getOpcode() == Opcodes.INVOKESPECIAL && !call.name.equals("printStackTrace");
    if (isKeptSuperCall || !(readsStack || mayUseSocket)) {
      return null;
    }
    String jdkOwner = hierarchy.findDeclaringClass(call.owner, call.name, call.desc);
    if (hierarchy.isTargetClass(jdkOwner)) {
      return null;
    }
    String owner =
        jdkOwner.matches(".*(Exception|Error)")
            ? "java/lang/Throwable"
            : jdkOwner
                .replaceFirst("Inet[46]", "Inet")
                .replaceFirst("(Simple|XML)Formatter", "Formatter");
    return (readsStack ? STACK_METHODS : Sockets.METHODS)
        .get(
            owner
                + '.'
                + call.name
                + (call.getOpcode() == Opcodes.INVOKESTATIC
                    ? call.desc
                    : CallRewriter.prependReceiver(owner, call.desc)));
  }

  @Override
  public void visit(
      int version,
      int access,
      String name,
      @Nullable String signature,
      String superName,
      String[] interfaces) {
    isObjectOutputStream =
        STACK_SUBCLASSES.containsKey(superName)
            || (hierarchy.isTargetClass(superName)
                && STACK_SUBCLASSES.containsKey(
                    hierarchy.findDeclaringClass(superName, "enableReplaceObject", "(Z)Z")));
    super.visit(
        version,
        access,
        name,
        signature,
        subclasses.getOrDefault(superName, superName),
        interfaces);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    boolean replacesObjects =
        isObjectOutputStream
            && name.equals("replaceObject")
            && descriptor.equals(REPLACE_DESCRIPTOR);
    return new MethodVisitor(
        Opcodes.ASM9, super.visitMethod(access, name, descriptor, signature, exceptions)) {
      @Override
      public void visitInsn(int opcode) {
        if (replacesObjects && opcode == Opcodes.ARETURN) {
          CallRewriter.emitRuntimeCall(
              mv, PortableStackTraces.class, "filterSerialized", REPLACE_DESCRIPTOR);
        }
        super.visitInsn(opcode);
      }

      @Override
      public void visitTypeInsn(int opcode, String type) {
        super.visitTypeInsn(
            opcode, opcode == Opcodes.NEW ? subclasses.getOrDefault(type, type) : type);
      }
    };
  }
}
