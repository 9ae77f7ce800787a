package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.concurrent.MonitorCalls;
import java.util.Set;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Makes a call on a {@link StringBuffer}, which has no subclass, wait for its simulated monitor.
 */
final class StringBufferRewriter extends CallInstrumenter {
  private static final Set<String> OWNERS =
      Set.of("java/lang/StringBuffer", "java/lang/Appendable", "java/lang/CharSequence");

  StringBufferRewriter(ClassVisitor next) {
    super(next);
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return (call.getOpcode() == Opcodes.INVOKEVIRTUAL
            || call.getOpcode() == Opcodes.INVOKEINTERFACE)
        && OWNERS.contains(call.owner);
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    int[] slots = storeArguments(call, next, freeSlot);
    next.visitInsn(Opcodes.DUP);
    CallRewriter.emitRuntimeCall(
        next, MonitorCalls.class, "awaitStringBuffer", "(Ljava/lang/Object;)V");
    loadArguments(call, next, slots);
    call.accept(next);
  }
}
