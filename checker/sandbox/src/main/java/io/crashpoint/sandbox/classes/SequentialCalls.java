package io.crashpoint.sandbox.classes;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Makes the calling thread do all the work of a parallel operation, as it may if the common pool is
 * busy.
 */
public final class SequentialCalls {
  private static final String STREAM = "java/util/stream/Stream";
  private static final String BASE_STREAM = "java/util/stream/BaseStream";

  private SequentialCalls() {}

  /** Returns the sequential form of a {@code call} of the JDK, or null if it needs none. */
  public static @Nullable Consumer<MethodVisitor> planCall(MethodInsnNode call) {
    if (call.owner.equals("java/util/stream/StreamSupport")) {
      // The last argument of each method is the flag "parallel".
      return next -> {
        next.visitInsn(Opcodes.POP);
        next.visitInsn(Opcodes.ICONST_0);
        call.accept(next);
      };
    } else if (call.name.equals("parallelStream") && call.desc.equals("()L" + STREAM + ";")) {
      return next -> {
        call.accept(next);
        next.visitMethodInsn(
            Opcodes.INVOKEINTERFACE, BASE_STREAM, "sequential", "()L" + BASE_STREAM + ";", true);
        next.visitTypeInsn(Opcodes.CHECKCAST, STREAM);
      };
    }
    return switch (call.owner + '.' + call.name) {
      case "java/util/Arrays.parallelSetAll" -> renameCall(call, "setAll");
      case "java/util/Arrays.parallelSort" -> renameCall(call, "sort");
      default -> null;
    };
  }

  private static Consumer<MethodVisitor> renameCall(MethodInsnNode call, String name) {
    return next -> next.visitMethodInsn(call.getOpcode(), call.owner, name, call.desc, call.itf);
  }
}
