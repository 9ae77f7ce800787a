package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.MappedFiles;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Reports to {@link MappedFiles} each call that may read, store into, sync or unmap a mapped
 * buffer, and applies {@link ChannelCallRewrites}.
 */
final class MappedBufferRewriter extends CallInstrumenter {
  private static final String BUFFER_ARGUMENT = "(Ljava/nio/Buffer;)V";
  private static final String STORE_NAMES = "put\\w*|compact";

  private final boolean reportsRanges;

  /** Without {@code reportsRanges}, the disk sees only the stores that change a byte. */
  MappedBufferRewriter(ClassVisitor next, boolean reportsRanges) {
    super(next);
    this.reportsRanges = reportsRanges;
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return ChannelCallRewrites.findRewrite(call) != null
        || (reportsRanges && MappedAccessChecks.isLoad(call))
        || switch (call.owner) {
          case "sun/misc/Unsafe" -> call.name.equals("invokeCleaner");
          case "java/lang/reflect/Method" -> call.name.equals("invoke");
          case "java/lang/invoke/MethodHandles$Lookup" ->
              call.name.equals("findVirtual") || call.name.equals("unreflect");
          default ->
              call.owner.startsWith("java/nio/")
                  && call.owner.endsWith("Buffer")
                  && call.name.matches(STORE_NAMES + "|force");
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
        if (reportsRanges) {
          MappedAccessChecks.emitCheck(call, next, slots);
        }
        if (call.name.matches(STORE_NAMES)) {
          emitStore(call, next, slots);
        } else {
          loadArguments(call, next, slots);
          call.accept(next);
        }
      }
    }
  }

  private void emitStore(MethodInsnNode call, MethodVisitor next, int[] slots) {
    Type[] types = Type.getArgumentTypes(call.desc);
    next.visitInsn(Opcodes.DUP);
    emitHook(next, "beginStore", BUFFER_ARGUMENT);
    boolean storesBytes = reportsRanges && call.owner.endsWith("ByteBuffer") && types.length > 0;
    boolean isRelative = storesBytes && !MappedAccessChecks.isAbsolute(call);
    if (isRelative) {
      // buffer -> position, buffer
      next.visitInsn(Opcodes.DUP);
      next.visitMethodInsn(Opcodes.INVOKEVIRTUAL, "java/nio/Buffer", "position", "()I", false);
      next.visitInsn(Opcodes.SWAP);
    }
    loadArguments(call, next, slots);
    // Each of these methods returns its receiver.
    call.accept(next);
    if (isRelative) {
      // position, buffer -> buffer, buffer, position
      next.visitInsn(Opcodes.DUP_X1);
      next.visitInsn(Opcodes.SWAP);
      emitHook(next, "endStore", "(Ljava/nio/Buffer;I)V");
    } else if (storesBytes) {
      next.visitInsn(Opcodes.DUP);
      next.visitVarInsn(Opcodes.ILOAD, slots[0]);
      MappedAccessChecks.emitLength(call, next, types, slots);
      emitHook(next, "endStore", "(Ljava/nio/Buffer;II)V");
    } else {
      next.visitInsn(Opcodes.DUP);
      emitHook(next, "endStore", BUFFER_ARGUMENT);
    }
  }

  private static void emitHook(MethodVisitor next, String name, String descriptor) {
    CallRewriter.emitRuntimeCall(next, MappedFiles.class, name, descriptor);
  }
}
