package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.ordering.HashCodes;
import io.crashpoint.sandbox.ordering.KeyHasher;
import io.crashpoint.sandbox.ordering.SeededCollections;
import io.crashpoint.sandbox.relocation.CollectionCopies;
import io.crashpoint.sandbox.relocation.Relocation;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Plans the rewriting of the calls that compute a hash code or create a hashed collection. */
final class HashingCalls {
  private static final String OBJECT = "java/lang/Object";
  private static final String PACKED_ARGUMENTS = "([Ljava/lang/Object;)";
  private static final String COLLECTOR = "Ljava/util/stream/Collector;";

  /** Matches {@code owner.name} of the calls that create one {@link KeyHasher}. */
  private static final Pattern TABLE_FACTORIES =
      Pattern.compile(
          "java/util/((Identity|Weak|concurrent/Concurrent)?Hash(Map|Set|table)\\.(<init>|new)|(Set|Map)\\.(of|copyOf))");

  private static final Pattern COLLECTOR_NAMES = Pattern.compile("to\\w*(Set|Map)|groupingBy\\w*");
  private static final Pattern CONTAINERS =
      Pattern.compile("java/util/.*(List|Vector|Stack|(?<!Bit)Set|Map|Hashtable|Entry|Optional)");

  private HashingCalls() {}

  /** Returns whether the method {@code name} of {@code owner} creates a hash table. */
  static boolean createsTable(String owner, String name) {
    String jdkOwner =
        Relocation.isRelocated(owner) ? owner.substring(Sandbox.RELOCATION_PREFIX.length()) : owner;
    return jdkOwner.startsWith("java/util/")
        && TABLE_FACTORIES.matcher(jdkOwner + '.' + name).lookingAt();
  }

  /** Returns the rewritten form of a call of a static factory, or null if it stays as it is. */
  static @Nullable Consumer<MethodVisitor> planFactory(
      String owner, String name, String descriptor, boolean isSeeded) {
    if (name.equals("of") && (owner.equals("java/util/Set") || owner.equals("java/util/Map"))) {
      return planImmutableCollection(owner, descriptor);
    } else if (name.startsWith("new") && CollectionCopies.CLASSES.contains(owner)) {
      String copy = Sandbox.RELOCATION_PREFIX + owner;
      return next -> {
        CallRewriter.emitRuntimeCall(next, SeededCollections.class, "computeCapacity", "(I)I");
        next.visitTypeInsn(Opcodes.NEW, copy);
        next.visitInsn(Opcodes.DUP_X1);
        next.visitInsn(Opcodes.SWAP);
        next.visitMethodInsn(Opcodes.INVOKESPECIAL, copy, "<init>", "(I)V", false);
      };
    } else if (owner.equals("java/util/stream/Collectors")
        && COLLECTOR_NAMES.matcher(name).matches()) {
      return next -> {
        next.visitMethodInsn(
            Opcodes.INVOKESTATIC, Sandbox.RELOCATION_PREFIX + owner, name, descriptor, false);
        if (isSeeded) {
          CallRewriter.emitRuntimeCall(
              next, SeededCollections.class, "seedCollector", "(" + COLLECTOR + ")" + COLLECTOR);
        }
      };
    }
    return null;
  }

  /** Checks the keys before a {@code call} that iterates over a {@link java.util.Properties}. */
  static @Nullable Consumer<MethodVisitor> planIteration(MethodInsnNode call) {
    if (call.getOpcode() != Opcodes.INVOKEVIRTUAL
        || !call.owner.equals("java/util/Properties")
        || !call.name.matches("keySet|entrySet|values|keys|elements|toString")) {
      return null;
    }
    return next -> {
      next.visitInsn(Opcodes.DUP);
      CallRewriter.emitRuntimeCall(
          next, SeededCollections.class, "checkOrder", "(Ljava/util/Properties;)V");
      call.accept(next);
    };
  }

  /** Replaces a call of {@code hashCode} whose result may depend on an identity hash code. */
  static @Nullable Consumer<MethodVisitor> planHashCode(int opcode, String declaringClass) {
    boolean isInherited =
        declaringClass.startsWith("java/") && !declaringClass.equals("java/lang/String");
    String replacement;
    if (opcode == Opcodes.INVOKESPECIAL && declaringClass.equals(OBJECT)) {
      replacement = "identityHashCode";
    } else if (opcode == Opcodes.INVOKESPECIAL && CONTAINERS.matcher(declaringClass).matches()) {
      replacement = "hashElements";
    } else if (opcode == Opcodes.INVOKEINTERFACE
        || (opcode == Opcodes.INVOKEVIRTUAL && isInherited)) {
      replacement = "hashReceiver";
    } else {
      return null;
    }
    return next ->
        CallRewriter.emitRuntimeCall(next, HashCodes.class, replacement, "(Ljava/lang/Object;)I");
  }

  /** Packs the arguments of {@code Set.of} or {@code Map.of} into an array. */
  private static Consumer<MethodVisitor> planImmutableCollection(String owner, String descriptor) {
    boolean isSet = owner.equals("java/util/Set");
    boolean isPacked = descriptor.startsWith(PACKED_ARGUMENTS);
    int argumentCount = Type.getArgumentCount(descriptor);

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
      CallRewriter.emitRuntimeCall(
          next,
          SeededCollections.class,
          isSet ? "createSet" : "createMap",
          PACKED_ARGUMENTS + Type.getObjectType(owner));
    };
  }
}
