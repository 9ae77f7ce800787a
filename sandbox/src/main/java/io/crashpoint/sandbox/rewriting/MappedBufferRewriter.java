package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.MappedFiles;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Reports to {@link MappedFiles} each call that may store into, sync or unmap a mapped buffer, and
 * applies {@link ChannelCallRewrites}.
 */
final class MappedBufferRewriter extends CallInstrumenter {
  private static final String BUFFER_ARGUMENT = "(Ljava/nio/Buffer;)V";

  MappedBufferRewriter(ClassVisitor next) {
    super(next);
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return ChannelCallRewrites.findRewrite(call) != null
        || switch (call.owner) {
          case "sun/misc/Unsafe" -> call.name.equals("invokeCleaner");
          case "java/lang/reflect/Method" -> call.name.equals("invoke");
          case "java/lang/invoke/MethodHandles$Lookup" ->
              call.name.equals("findVirtual") || call.name.equals("unreflect");
          default ->
              call.owner.startsWith("java/nio/")
                  && call.owner.endsWith("Buffer")
                  && call.name.matches("put\\w*|compact|force");
        };
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    ChannelCallRewrites.Rewrite rewrite = ChannelCallRewrites.findRewrite(call);
    if (rewrite != null) {
      rewrite.emitCall(call, next, freeSlot);
      return;
    }
    switch (call.name) {
      case "force" -> emitHook(next, "force", CallRewriter.prependReceiver(call.owner, call.desc));
      case "invokeCleaner" -> {
        emitHook(next, "unmapBuffer", "(Ljava/nio/ByteBuffer;)Ljava/nio/ByteBuffer;");
        call.accept(next);
      }
      case "invoke" -> {
        // method, receiver, arguments -> method, receiver, arguments, method
        next.visitInsn(Opcodes.DUP2_X1);
        next.visitInsn(Opcodes.POP2);
        next.visitInsn(Opcodes.DUP_X2);
        emitHook(
            next,
            "filterArguments",
            "([Ljava/lang/Object;Ljava/lang/reflect/Method;)[Ljava/lang/Object;");
        call.accept(next);
      }
      case "findVirtual", "unreflect" -> {
        call.accept(next);
        emitHook(
            next,
            "filterHandle",
            "(Ljava/lang/invoke/MethodHandle;)Ljava/lang/invoke/MethodHandle;");
      }
      default -> {
        int[] slots = storeArguments(call, next, freeSlot);
        next.visitInsn(Opcodes.DUP);
        emitHook(next, "beginStore", BUFFER_ARGUMENT);
        loadArguments(call, next, slots);
        // Each of these methods returns its receiver.
        call.accept(next);
        next.visitInsn(Opcodes.DUP);
        emitHook(next, "endStore", BUFFER_ARGUMENT);
      }
    }
  }

  private static void emitHook(MethodVisitor next, String name, String descriptor) {
    CallRewriter.emitRuntimeCall(next, MappedFiles.class, name, descriptor);
  }
}
