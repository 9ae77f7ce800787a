package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.concurrent.MonitorCalls;
import io.crashpoint.sandbox.concurrent.ThreadCalls;
import io.crashpoint.sandbox.files.ChannelOwner;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Passes the receiver to the runtime before a call on an object that may be the JDK's own: a {@link
 * StringBuffer}, which has no subclass, a channel, whose {@code close} is final, or a {@link
 * CompletionStage} with its default executor.
 */
final class ReceiverRewriter extends CallInstrumenter {
  private static final Set<String> STRING_BUFFER_TYPES =
      Set.of("java/lang/StringBuffer", "java/lang/Appendable", "java/lang/CharSequence");
  private static final Pattern CHANNEL_TYPES =
      Pattern.compile("java/(nio/channels/[\\w/]*Channel|io/Closeable|lang/AutoCloseable)");

  ReceiverRewriter(ClassVisitor next) {
    super(next);
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return (call.getOpcode() == Opcodes.INVOKEVIRTUAL
            || call.getOpcode() == Opcodes.INVOKEINTERFACE)
        && (STRING_BUFFER_TYPES.contains(call.owner)
            || mayCloseChannel(call)
            || usesDefaultExecutor(call.owner, call.name, call.desc));
  }

  private static boolean mayCloseChannel(MethodInsnNode call) {
    return call.name.equals("close") && CHANNEL_TYPES.matcher(call.owner).matches();
  }

  static boolean usesDefaultExecutor(String owner, String name, String descriptor) {
    return name.endsWith("Async")
        && owner.equals(Type.getInternalName(CompletionStage.class))
        && !descriptor.contains("/Executor;");
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    int[] slots = storeArguments(call, next, freeSlot);
    next.visitInsn(Opcodes.DUP);
    if (STRING_BUFFER_TYPES.contains(call.owner)) {
      CallRewriter.emitRuntimeCall(
          next, MonitorCalls.class, "awaitStringBuffer", "(Ljava/lang/Object;)V");
    } else if (mayCloseChannel(call)) {
      CallRewriter.emitRuntimeCall(next, ChannelOwner.class, "awaitClose", "(Ljava/lang/Object;)V");
    } else {
      CallRewriter.emitRuntimeCall(
          next, ThreadCalls.class, "checkDefaultExecutor", "(Ljava/lang/Object;)V");
    }
    loadArguments(call, next, slots);
    call.accept(next);
  }
}
