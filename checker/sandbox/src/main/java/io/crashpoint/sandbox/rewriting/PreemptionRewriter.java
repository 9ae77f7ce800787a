package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.concurrent.PreemptionCalls;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.sandbox.threads.PreemptionPolicy;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Inserts the calls of {@link PreemptionCalls} into a class. Only the library gets preemption
 * points.
 */
final class PreemptionRewriter extends ClassNode {
  private static final String SITE = "Ljava/lang/String;I)V";

  /**
   * Matches {@code owner.name} of the calls on locks, queues, atomic variables, files and sockets.
   */
  private static final Pattern SYNCHRONIZING_CALLS =
      Replacements.compileAlternatives(
          Sandbox.RELOCATION_PREFIX + "java/util/concurrent/",
          "java/util/concurrent/(atomic/|ConcurrentMap\\.|Executor\\.)",
          "java/lang/invoke/VarHandle\\.",
          "java/n(et|io/channels)/(Server)?Socket(Channel)?\\.(accept|close|connect|read|shutdown|write)",
          "java/nio/channels/Select(or|ionKey)\\.(cancel|close|interestOps|select(Now)?$|wakeup)",
          ".*netty/channel/\\w+\\.(close|flush|write)",
          "java/nio/(file/Files|channels/FileChannel)\\.",
          "java/io/(RandomAccessFile|FileOutputStream|FileDescriptor)\\.",
          "java/io/File\\.(delete|renameTo|exists|list|mkdir)");

  /** Matches the calls on objects that accumulate a result over several calls. */
  private static final Pattern ACCUMULATOR_CALLS =
      Replacements.compileAlternatives(
          "java/(util/zip/(Checksum|CRC32|Adler32|Deflater|Inflater)|security/MessageDigest)",
          "java/(nio/charset/Charset(En|De)coder|text/\\w*Format)\\.",
          "javax/crypto/(Cipher|Mac)\\.",
          "java/nio/\\w*Buffer\\.(clear|flip|rewind|array)$",
          "java/(lang/StringBuilder\\.(setLength|toString)|io/ByteArrayOutputStream\\.toByteArray)$",
          ".*\\.(reset|update|digest)$");

  /**
   * These calls are so frequent that they are instrumented only in a library with its own threads.
   */
  private static final Pattern COLLECTION_CALLS =
      Pattern.compile(
          "java/util/\\w*(Map|List|Set|Queue|Deque|Collection)\\."
              + "(put|add|offer|remove|poll|clear|get|first|last)");

  private static final Pattern QUEUE_READS =
      Pattern.compile(
          "java/util/(concurrent/ConcurrentLinked)?(Queue|Deque)\\.(poll|peek|isEmpty|size)");

  private final ClassVisitor next;
  private final StaticFieldIsolation isolation;
  private final boolean hasOwnThreads;
  private final boolean isLibrary;
  private final Set<String> largeMethods;

  PreemptionRewriter(
      ClassVisitor next,
      StaticFieldIsolation isolation,
      ThreadMode mode,
      boolean isLibrary,
      Set<String> largeMethods) {
    super(Opcodes.ASM9);
    this.next = next;
    this.isolation = isolation;
    this.isLibrary = isLibrary;
    this.largeMethods = largeMethods;
    hasOwnThreads = mode == ThreadMode.SIMULATED;
  }

  @Override
  public void visitEnd() {
    for (MethodNode method : methods) {
      if (!method.name.equals("<clinit>") && method.instructions.size() > 0) {
        if (hasOwnThreads && !largeMethods.contains(method.name)) {
          markPolls(method);
        }
        if (isLibrary) {
          insertPoints(method);
        }
        if (isLibrary && hasOwnThreads) {
          insertNestedLockPoints(method);
        }
      }
    }
    accept(next);
  }

  /** Marks what a busy wait may repeat, unless a preemption point does that. */
  private void markPolls(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if ((!isLibrary && isSynchronizing(instruction))
          || (instruction instanceof MethodInsnNode call
              && QUEUE_READS.matcher(call.owner + '.' + call.name).lookingAt())) {
        MethodNode mark = new MethodNode(Opcodes.ASM9);
        CallRewriter.emitRuntimeCall(mark, PreemptionCalls.class, "notePoll", "()V");
        method.instructions.insertBefore(instruction, mark.instructions);
      }
    }
  }

  private void insertPoints(MethodNode method) {
    String qualifiedName = name + "." + method.name;
    int line = 0;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      line = instruction instanceof LineNumberNode lineNumber ? lineNumber.line : line;
      MethodNode point = new MethodNode(Opcodes.ASM9);
      int[] argumentSlots = null;
      boolean hasObject = true;
      if (isSynchronizing(instruction)) {
        hasObject = false;
      } else if (instruction instanceof MethodInsnNode call && usesMutableReceiver(call)) {
        argumentSlots = CallInstrumenter.storeArguments(call, point, method.maxLocals);
        point.visitInsn(Opcodes.DUP);
      } else if (instruction instanceof FieldInsnNode access
          && isolation.isVariable(access)
          && !isTableLookup(access)) {
        // A string constant is interned, so it stands for the field.
        point.visitLdcInsn(access.owner + "." + access.name);
      } else {
        continue;
      }
      point.visitLdcInsn(formatSite(method, ":" + line));
      point.visitLdcInsn(PreemptionPolicy.hashPoint(qualifiedName, getOperationName(instruction)));
      CallRewriter.emitRuntimeCall(
          point,
          PreemptionCalls.class,
          "offerSwitch",
          (hasObject ? "(Ljava/lang/Object;" : "(") + SITE);
      if (argumentSlots != null) {
        CallInstrumenter.loadArguments((MethodInsnNode) instruction, point, argumentSlots);
      }
      method.instructions.insertBefore(instruction, point.instructions);
    }
    if ((method.access & Opcodes.ACC_SYNCHRONIZED) != 0) {
      // ThreadRewriter enters the monitor after this point.
      MethodNode point = new MethodNode(Opcodes.ASM9);
      point.visitLdcInsn(formatSite(method, ""));
      point.visitLdcInsn(PreemptionPolicy.hashPoint(qualifiedName, ""));
      CallRewriter.emitRuntimeCall(point, PreemptionCalls.class, "offerSwitch", "(" + SITE);
      ThreadRewriter.expandSynchronizedMethod(name, method);
      method.instructions.insert(point.instructions);
    }
  }

  private void insertNestedLockPoints(MethodNode method) {
    String position = "";
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      position = instruction instanceof LineNumberNode number ? ":" + number.line : position;
      if (instruction.getOpcode() == Opcodes.MONITORENTER) {
        MethodNode point = new MethodNode(Opcodes.ASM9);
        point.visitInsn(Opcodes.DUP);
        point.visitLdcInsn(formatSite(method, position));
        CallRewriter.emitRuntimeCall(
            point,
            PreemptionCalls.class,
            "offerNestedSwitch",
            "(Ljava/lang/Object;Ljava/lang/String;)V");
        method.instructions.insertBefore(instruction, point.instructions);
      }
    }
  }

  private String formatSite(MethodNode method, String position) {
    return name.substring(name.lastIndexOf('/') + 1)
        + "."
        + method.name
        + "("
        + sourceFile
        + position
        + ")";
  }

  private static String getOperationName(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.name;
    }
    return instruction instanceof FieldInsnNode access ? access.name + access.getOpcode() : "";
  }

  private boolean isSynchronizing(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return (!call.name.equals("<init>")
              && SYNCHRONIZING_CALLS.matcher(call.owner + '.' + call.name).lookingAt())
          || (hasOwnThreads && call.owner.equals("java/util/Iterator") && call.name.equals("next"));
    } else if (instruction instanceof FieldInsnNode access) {
      return hasOwnThreads
          && access.owner.equals(name)
          && fields.stream()
              .anyMatch(
                  field ->
                      field.name.equals(access.name) && (field.access & Opcodes.ACC_VOLATILE) != 0);
    }
    return instruction.getOpcode() == Opcodes.MONITORENTER;
  }

  /** Returns whether {@code access} loads an array only to read an element, as a checksum does. */
  private static boolean isTableLookup(FieldInsnNode access) {
    AbstractInsnNode next = access.getNext();
    while (next.getOpcode() <= Opcodes.ALOAD
        || (next.getOpcode() >= Opcodes.IADD && next.getOpcode() <= Opcodes.I2S)) {
      next = next.getNext();
    }
    return access.desc.startsWith("[") && next.getOpcode() <= Opcodes.SALOAD;
  }

  private boolean usesMutableReceiver(MethodInsnNode call) {
    String signature = call.owner + '.' + call.name;
    return (call.getOpcode() == Opcodes.INVOKEVIRTUAL
            || call.getOpcode() == Opcodes.INVOKEINTERFACE)
        && (ACCUMULATOR_CALLS.matcher(signature).lookingAt()
            || (hasOwnThreads && COLLECTION_CALLS.matcher(signature).lookingAt()));
  }
}
