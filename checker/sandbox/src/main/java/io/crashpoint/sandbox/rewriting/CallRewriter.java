package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.classes.ClassOrigin;
import io.crashpoint.sandbox.classes.SequentialCalls;
import io.crashpoint.sandbox.ordering.KeyHasher;
import io.crashpoint.sandbox.relocation.CollectionCopies;
import io.crashpoint.sandbox.relocation.SynchronizedSubclasses;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.target.NodeEnvironment;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Applies {@link Replacements} to every call in a class. */
final class CallRewriter extends ClassVisitor {
  private static final Set<String> INPUT_STREAM_CLASSES =
      Set.of(
          "java/io/BufferedInputStream",
          "java/io/DataInputStream",
          "java/io/FileInputStream",
          "java/io/FilterInputStream");

  private final ClassHierarchy hierarchy;
  private final boolean allowsThreads;
  private final boolean hasThreads;
  private final boolean isSeeded;
  private final String className;

  /** Rewrites the class with the binary name {@code name}. */
  CallRewriter(
      ClassVisitor next,
      ClassHierarchy hierarchy,
      InterceptionPolicy policy,
      String name,
      ClassOrigin origin) {
    super(Opcodes.ASM9, next);
    this.hierarchy = hierarchy;
    allowsThreads = policy.allowsThreads(name);
    hasThreads = policy.threads() != ThreadMode.NONE;
    isSeeded = origin != ClassOrigin.DEPENDENCY;
    className = name.replace('.', '/');
  }

  @Override
  public void visit(
      int version,
      int access,
      String name,
      @Nullable String signature,
      String superName,
      String[] interfaces) {

    super.visit(version, access, name, signature, getSubclass(superName), interfaces);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    boolean startsNode =
        name.equals("startNode")
            && (access & Opcodes.ACC_STATIC) == 0
            && descriptor.startsWith("(" + Type.getDescriptor(NodeEnvironment.class) + ")");
    return new CallVisitor(
        super.visitMethod(access, name, descriptor, signature, exceptions), startsNode);
  }

  boolean rewritesCall(MethodInsnNode call) {
    return planCall(call.getOpcode(), call.owner, call.name, call.desc, call.itf) != null
        || HashingCalls.createsTable(call.owner, call.name);
  }

  private String getSubclass(String type) {
    String subclass = Sandbox.RELOCATION_PREFIX + type;
    if (!subclass.equals(className)
        && (CollectionCopies.CLASSES.contains(type)
            || (hasThreads && SynchronizedSubclasses.CLASSES.contains(type)))) {
      return subclass;
    }
    return Replacements.SUBCLASSES.getOrDefault(type, type);
  }

  static String prependReceiver(String receiver, String descriptor) {
    return "(" + Type.getObjectType(receiver) + descriptor.substring(1);
  }

  /** Returns the rewritten form of a call, or null if the call stays as it is. */
  private @Nullable Consumer<MethodVisitor> planCall(
      int opcode, String owner, String name, String descriptor, boolean ownerIsInterface) {
    boolean isConstructor = name.equals("<init>");
    if (isConstructor && !getSubclass(owner).equals(owner)) {
      return next -> next.visitMethodInsn(opcode, getSubclass(owner), name, descriptor, false);
    }
    Consumer<MethodVisitor> factory =
        opcode == Opcodes.INVOKESTATIC
            ? HashingCalls.planFactory(owner, name, descriptor, isSeeded)
            : null;
    if (factory != null) {
      return factory;
    }
    String jdkOwner = hierarchy.findDeclaringClass(owner, name, descriptor);
    if (name.equals("hashCode") && descriptor.equals("()I")) {
      // A superclass in the target inherits the method that HashCodeRewriter adds.
      return opcode == Opcodes.INVOKESPECIAL
              && jdkOwner.equals("java/lang/Object")
              && hierarchy.isTargetClass(owner)
          ? null
          : HashingCalls.planHashCode(opcode, jdkOwner);
    }
    if (!jdkOwner.startsWith("java/") && hierarchy.isTargetClass(jdkOwner)) {
      return null; // Replacements and escapes are methods of the JDK.
    }
    if (!isConstructor && INPUT_STREAM_CLASSES.contains(jdkOwner)) {
      jdkOwner = "java/io/InputStream";
    } else if (jdkOwner.equals("java/net/Inet4Address")
        || jdkOwner.equals("java/net/Inet6Address")) {
      jdkOwner = "java/net/InetAddress";
    }
    String staticDescriptor =
        opcode == Opcodes.INVOKESTATIC ? descriptor : prependReceiver(jdkOwner, descriptor);
    Method replacement = Replacements.findReplacement(jdkOwner, name, staticDescriptor);
    if (replacement != null) {
      boolean isVirtual = opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
      String runtimeClass =
          isVirtual && VirtualCalls.isOverridable(jdkOwner, replacement)
              ? VirtualCalls.getDispatcherName(jdkOwner)
              : Type.getInternalName(replacement.getDeclaringClass());
      return next ->
          next.visitMethodInsn(Opcodes.INVOKESTATIC, runtimeClass, name, staticDescriptor, false);
    }
    if (Replacements.isEscape(
        jdkOwner,
        name,
        descriptor,
        allowsThreads
            || (hasThreads
                && (name.equals("parallelStream")
                    || ReceiverRewriter.usesDefaultExecutor(owner, name, descriptor))))) {
      String action =
          "call of "
              + jdkOwner.replace('/', '.')
              + '.'
              + name
              + Replacements.getAdvice(jdkOwner, name, descriptor);
      return next -> {
        next.visitLdcInsn(action);
        emitRuntimeCall(next, Escapes.class, "reportEscape", "(Ljava/lang/String;)V");
        next.visitMethodInsn(opcode, owner, name, descriptor, ownerIsInterface);
      };
    }
    MethodInsnNode call = new MethodInsnNode(opcode, owner, name, descriptor, ownerIsInterface);
    Consumer<MethodVisitor> sequentialCall = SequentialCalls.planCall(call);
    if (sequentialCall != null) {
      return sequentialCall;
    }
    Consumer<MethodVisitor> iteration = HashingCalls.planIteration(call);
    return iteration == null ? ImplicitArguments.planCall(call) : iteration;
  }

  static void emitRuntimeCall(MethodVisitor next, Class<?> owner, String name, String descriptor) {
    next.visitMethodInsn(
        Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
  }

  private final class CallVisitor extends MethodVisitor {
    private final boolean startsNode;

    CallVisitor(MethodVisitor next, boolean startsNode) {
      super(Opcodes.ASM9, next);
      this.startsNode = startsNode;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      if (startsNode) {
        super.visitVarInsn(Opcodes.ALOAD, 0);
        emitRuntimeCall(mv, Escapes.class, "checkInitializers", "(Ljava/lang/Object;)V");
      }
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      super.visitTypeInsn(opcode, opcode == Opcodes.NEW ? getSubclass(type) : type);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean ownerIsInterface) {
      if (isSeeded && HashingCalls.createsTable(owner, name)) {
        emitRuntimeCall(mv, KeyHasher.class, "seedNextHasher", "()V");
      }
      Consumer<MethodVisitor> plan = planCall(opcode, owner, name, descriptor, ownerIsInterface);
      if (plan == null) {
        super.visitMethodInsn(opcode, owner, name, descriptor, ownerIsInterface);
      } else {
        plan.accept(mv);
      }
      if (hasThreads && opcode == Opcodes.INVOKESTATIC) {
        SynchronizedSubclasses.wrapResult(mv, owner, name);
      }
    }
  }
}
