package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.ordering.HashCodes;
import io.crashpoint.sandbox.ordering.OrderedCollections;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.target.NodeEnvironment;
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
  private static final String OBJECT = "java/lang/Object";
  private static final String PACKED_ARGUMENTS = "([Ljava/lang/Object;)";

  private static final Set<String> INPUT_STREAM_CLASSES =
      Set.of(
          "java/io/BufferedInputStream",
          "java/io/DataInputStream",
          "java/io/FileInputStream",
          "java/io/FilterInputStream");

  private final ClassHierarchy hierarchy;
  private final boolean allowsThreads;

  CallRewriter(ClassVisitor next, ClassHierarchy hierarchy, boolean allowsThreads) {
    super(Opcodes.ASM9, next);
    this.hierarchy = hierarchy;
    this.allowsThreads = allowsThreads;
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
    return planCall(call.getOpcode(), call.owner, call.name, call.desc, call.itf) != null;
  }

  private static String getSubclass(String type) {
    return Replacements.SUBCLASSES.getOrDefault(type, type);
  }

  static String prependReceiver(String receiver, String descriptor) {
    return "(" + Type.getObjectType(receiver) + descriptor.substring(1);
  }

  /** Returns the rewritten form of a call, or null if the call stays as it is. */
  private @Nullable Consumer<MethodVisitor> planCall(
      int opcode, String owner, String name, String descriptor, boolean ownerIsInterface) {
    boolean isConstructor = name.equals("<init>");
    if (isConstructor && Replacements.SUBCLASSES.containsKey(owner)) {
      return next -> next.visitMethodInsn(opcode, getSubclass(owner), name, descriptor, false);
    }
    if (name.equals("of") && (owner.equals("java/util/Set") || owner.equals("java/util/Map"))) {
      return planImmutableCollection(owner, descriptor);
    }
    String jdkOwner = hierarchy.findDeclaringClass(owner, name, descriptor);
    if (name.equals("hashCode") && descriptor.equals("()I")) {
      return planHashCode(opcode, owner, jdkOwner);
    }
    if (!jdkOwner.startsWith("java/") && hierarchy.isTargetClass(jdkOwner)) {
      return null; // Replacements and escapes are methods of the JDK.
    }
    if (!isConstructor && INPUT_STREAM_CLASSES.contains(jdkOwner)) {
      jdkOwner = "java/io/InputStream";
    }
    String staticDescriptor =
        opcode == Opcodes.INVOKESTATIC ? descriptor : prependReceiver(jdkOwner, descriptor);
    String runtimeClass = Replacements.findReplacement(jdkOwner, name, staticDescriptor);
    if (runtimeClass != null) {
      return next ->
          next.visitMethodInsn(Opcodes.INVOKESTATIC, runtimeClass, name, staticDescriptor, false);
    }
    if (Replacements.isEscape(jdkOwner, name, descriptor, allowsThreads)) {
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
    return null;
  }

  /** Replaces a call that may return the JVM's identity hash code. */
  private static @Nullable Consumer<MethodVisitor> planHashCode(
      int opcode, String owner, String jdkOwner) {
    if (!owner.equals(OBJECT)
        && !jdkOwner.equals("java/lang/Enum")
        && opcode != Opcodes.INVOKEINTERFACE) {
      return null;
    }
    String replacement = opcode == Opcodes.INVOKESPECIAL ? "identityHashCode" : "hashCode";
    return next -> emitRuntimeCall(next, HashCodes.class, replacement, "(Ljava/lang/Object;)I");
  }

  /** Packs the arguments of {@code Set.of} or {@code Map.of} into an array. */
  private static @Nullable Consumer<MethodVisitor> planImmutableCollection(
      String owner, String descriptor) {
    boolean isSet = owner.equals("java/util/Set");
    boolean isPacked = descriptor.startsWith(PACKED_ARGUMENTS);
    int argumentCount = Type.getArgumentCount(descriptor);
    if (!isPacked && argumentCount <= (isSet ? 1 : 2)) {
      return null;
    }
    return next -> {
      if (!isPacked) {
        next.visitLdcInsn(argumentCount);
        next.visitTypeInsn(Opcodes.ANEWARRAY, OBJECT);
        for (int index = argumentCount - 1; index >= 0; index--) {
          // value, array -> array, array, index, value -> array
          next.visitInsn(Opcodes.DUP_X1);
          next.visitInsn(Opcodes.SWAP);
          next.visitLdcInsn(index);
          next.visitInsn(Opcodes.SWAP);
          next.visitInsn(Opcodes.AASTORE);
        }
      }
      emitRuntimeCall(
          next,
          OrderedCollections.class,
          isSet ? "createSet" : "createMap",
          PACKED_ARGUMENTS + Type.getObjectType(owner));
    };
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
      Consumer<MethodVisitor> plan = planCall(opcode, owner, name, descriptor, ownerIsInterface);
      if (plan == null) {
        super.visitMethodInsn(opcode, owner, name, descriptor, ownerIsInterface);
      } else {
        plan.accept(mv);
      }
    }
  }
}
