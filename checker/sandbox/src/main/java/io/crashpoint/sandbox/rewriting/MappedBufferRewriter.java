package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.MappedFiles;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Reports to {@link MappedFiles} each call that may store into, sync or unmap a mapped buffer, and
 * applies {@link ChannelCallRewrites}.
 */
final class MappedBufferRewriter extends CallInstrumenter {
  private static final String BUFFER_ARGUMENT = "(Ljava/nio/Buffer;)V";

  private final boolean reportsRanges;

  /** Without {@code reportsRanges}, the disk sees only the stores that change a byte. */
  MappedBufferRewriter(ClassVisitor next, boolean reportsRanges) {
    super(next);
    this.reportsRanges = reportsRanges;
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
      default -> emitStore(call, next, freeSlot);
    }
  }

  private void emitStore(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    Type[] types = Type.getArgumentTypes(call.desc);
    int[] slots = storeArguments(call, next, freeSlot);
    next.visitInsn(Opcodes.DUP);
    emitHook(next, "beginStore", BUFFER_ARGUMENT);
    boolean storesBytes = reportsRanges && call.owner.endsWith("ByteBuffer") && types.length > 0;
    boolean isRelative = storesBytes && (types.length == 1 || types[0].getSort() != Type.INT);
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
      emitStoreLength(next, types, slots);
      emitHook(next, "endStore", "(Ljava/nio/Buffer;II)V");
    } else {
      next.visitInsn(Opcodes.DUP);
      emitHook(next, "endStore", BUFFER_ARGUMENT);
    }
  }

  /**
   * Pushes the byte count of an absolute store, whose arguments have {@code types} and are in
   * {@code slots}.
   */
  private static void emitStoreLength(MethodVisitor next, Type[] types, int[] slots) {
    if (types.length == 4) {
      next.visitVarInsn(Opcodes.ILOAD, slots[3]);
    } else if (types[1].getSort() == Type.ARRAY) {
      next.visitVarInsn(Opcodes.ALOAD, slots[1]);
      next.visitInsn(Opcodes.ARRAYLENGTH);
    } else {
      next.visitIntInsn(
          Opcodes.BIPUSH,
          switch (types[1].getSort()) {
            case Type.BYTE -> Byte.BYTES;
            case Type.SHORT, Type.CHAR -> Short.BYTES;
            default -> Integer.BYTES * types[1].getSize();
          });
    }
  }

  private static void emitHook(MethodVisitor next, String name, String descriptor) {
    CallRewriter.emitRuntimeCall(next, MappedFiles.class, name, descriptor);
  }
}
