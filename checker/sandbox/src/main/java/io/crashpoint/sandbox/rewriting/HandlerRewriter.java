package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.runtime.UnsupportedCalls;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Shows {@link UnsupportedCalls} each exception that a target without threads catches. */
final class HandlerRewriter extends ClassVisitor {
  HandlerRewriter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        if (tryCatchBlocks.stream().anyMatch(block -> block.type != null)) {
          reserveStack(this, UnsupportedCalls.class);
        }
        addOutOfMemoryHandler(this);
        // A call in the handler of a synchronized block would keep the JIT from compiling it.
        for (AbstractInsnNode start :
            listHandlerStarts(
                tryCatchBlocks.stream().filter(block -> block.type != null).toList())) {
          MethodNode code = new MethodNode(Opcodes.ASM9);
          code.visitInsn(Opcodes.DUP);
          CallRewriter.emitRuntimeCall(
              code, UnsupportedCalls.class, "checkCaught", "(Ljava/lang/Throwable;)V");
          instructions.insertBefore(start, code.instructions);
        }
        accept(next);
      }
    };
  }

  /**
   * Makes {@code method} overflow the stack before its first protected range, if the sandbox's
   * calls in a handler or at a monitor could do so later. That would skip the handler.
   */
  static void reserveStack(MethodNode method, Class<?> guardClass) {
    MethodNode code = new MethodNode(Opcodes.ASM9);
    CallRewriter.emitRuntimeCall(code, guardClass, "reserveStack", "()V");
    method.instructions.insert(code.instructions);
  }

  /**
   * Makes {@code method} catch and rethrow an {@link OutOfMemoryError}, because its caller may be a
   * future of the JDK, whose handlers are not rewritten.
   */
  private static void addOutOfMemoryHandler(MethodNode method) {
    if (method.name.startsWith("<")
        || Arrays.stream(method.instructions.toArray()).noneMatch(HandlerRewriter::mayAllocate)) {
      return;
    }
    String type = Type.getInternalName(OutOfMemoryError.class);
    LabelNode start = new LabelNode();
    LabelNode handler = new LabelNode();
    method.instructions.insert(start);
    method.instructions.add(handler);
    method.visitFrame(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {type});
    method.visitInsn(Opcodes.ATHROW);
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, type));
  }

  private static boolean mayAllocate(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= Opcodes.INVOKEVIRTUAL && opcode <= Opcodes.ANEWARRAY)
        || opcode == Opcodes.MULTIANEWARRAY;
  }

  /** Returns the first instruction of each handler of {@code blocks}. */
  static Set<AbstractInsnNode> listHandlerStarts(List<TryCatchBlockNode> blocks) {
    Set<AbstractInsnNode> starts = new LinkedHashSet<>();
    for (TryCatchBlockNode block : blocks) {
      AbstractInsnNode start = block.handler;
      while (start.getOpcode() < 0) {
        start = start.getNext();
      }
      starts.add(start);
    }
    return starts;
  }
}
