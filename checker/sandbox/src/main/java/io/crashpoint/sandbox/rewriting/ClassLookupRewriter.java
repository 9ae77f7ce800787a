package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.concurrent.ThreadCalls;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/** Makes a lookup by name, as in a test for virtual threads, find the simulated class. */
final class ClassLookupRewriter extends CallInstrumenter {
  ClassLookupRewriter(ClassVisitor next) {
    super(next);
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return call.desc.startsWith("(Ljava/lang/String;")
        && ((call.owner.equals("java/lang/Class") && call.name.equals("forName"))
            || (call.owner.equals("java/lang/ClassLoader") && call.name.equals("loadClass")));
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    int[] slots = storeArguments(call, next, freeSlot);
    next.visitVarInsn(Opcodes.ALOAD, slots[0]);
    CallRewriter.emitRuntimeCall(
        next, ThreadCalls.class, "mapClassName", "(Ljava/lang/String;)Ljava/lang/String;");
    next.visitVarInsn(Opcodes.ASTORE, slots[0]);
    loadArguments(call, next, slots);
    call.accept(next);
  }
}
