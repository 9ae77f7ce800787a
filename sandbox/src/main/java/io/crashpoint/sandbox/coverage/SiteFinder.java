package io.crashpoint.sandbox.coverage;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.trace.Digests;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the {@link CoverageSite sites} of one method. */
final class SiteFinder {
  /** With probes, a longer method could exceed the JVM's limit of 64 KiB. */
  private static final int MAX_INSTRUCTION_COUNT = 4_000;

  private static final Pattern STORAGE_CALL =
      Pattern.compile(
          "java/nio/channels/FileChannel\\.(write|force|truncate|transferFrom)"
              + "|java/nio/file/Files\\.(move|copy|delete.*|write.*|create.*)"
              + "|java/io/(RandomAccessFile|FileOutputStream)\\.(write.*|setLength)"
              + "|java/io/File\\.(renameTo|delete|mkdirs?|createNewFile)"
              + "|java/io/FileDescriptor\\.sync|java/nio/MappedByteBuffer\\.force");

  private SiteFinder() {}

  /** Returns the sites of {@code method} in code order, by the instruction that each precedes. */
  static Map<AbstractInsnNode, CoverageSite> findSites(ClassNode owner, MethodNode method) {
    Map<AbstractInsnNode, CoverageSite> sites = new LinkedHashMap<>();
    if (method.name.equals("<clinit>") || method.instructions.size() > MAX_INSTRUCTION_COUNT) {
      return sites;
    }
    Map<LabelNode, String> caughtTypes = new HashMap<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      // The compiler catches any exception for finally, and Throwable for try-with-resources.
      if (block.type != null && !block.type.equals("java/lang/Throwable")) {
        caughtTypes.putIfAbsent(block.handler, getSimpleName(block.type));
      }
    }
    long methodHash = hashMethod(owner, method);
    String caughtType = null;
    int line = 0;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode number) {
        line = number.line;
      } else if (instruction instanceof LabelNode label) {
        caughtType = caughtTypes.getOrDefault(label, caughtType);
      } else if (instruction.getOpcode() >= 0) {
        CoverageSite.Kind kind =
            caughtType == null ? classifyInstruction(instruction) : CoverageSite.Kind.HANDLER;
        if (kind != null) {
          String detail =
              instruction instanceof MethodInsnNode call
                  ? getSimpleName(call.owner) + "." + call.name
                  : "";
          sites.put(
              instruction,
              new CoverageSite(
                  kind,
                  Digests.combine(methodHash, sites.size()),
                  methodHash,
                  owner.name.replace('/', '.'),
                  method.name,
                  line,
                  Objects.requireNonNullElse(caughtType, detail),
                  computeTakenOutcomes(instruction)));
        }
        caughtType = null;
      }
    }
    return sites;
  }

  private static CoverageSite.@Nullable Kind classifyInstruction(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      return call.owner.startsWith("java/")
              && STORAGE_CALL.matcher(call.owner + "." + call.name).matches()
          ? CoverageSite.Kind.STORAGE_CALL
          : null;
    }
    if (opcode == Opcodes.LCMP || (opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ICMPLE)) {
      return CoverageSite.Kind.COMPARISON;
    }
    // The site of a jump on two longs is their comparison.
    return instruction instanceof JumpInsnNode
            && opcode != Opcodes.GOTO
            && opcode != Opcodes.JSR
            && instruction.getPrevious().getOpcode() != Opcodes.LCMP
        ? CoverageSite.Kind.BRANCH
        : null;
  }

  private static int computeTakenOutcomes(AbstractInsnNode instruction) {
    AbstractInsnNode jump =
        instruction.getOpcode() == Opcodes.LCMP ? instruction.getNext() : instruction;
    int equal = 1 << CoverageRecorder.EQUAL_OUTCOME;
    int less = equal - 1;
    int greater = less << (CoverageRecorder.EQUAL_OUTCOME + 1);
    return switch (jump.getOpcode()) {
      case Opcodes.IFEQ, Opcodes.IF_ICMPEQ, Opcodes.IF_ACMPEQ, Opcodes.IFNULL -> equal;
      case Opcodes.IFNE, Opcodes.IF_ICMPNE, Opcodes.IF_ACMPNE, Opcodes.IFNONNULL -> less | greater;
      case Opcodes.IFLT, Opcodes.IF_ICMPLT -> less;
      case Opcodes.IFLE, Opcodes.IF_ICMPLE -> less | equal;
      case Opcodes.IFGT, Opcodes.IF_ICMPGT -> greater;
      case Opcodes.IFGE, Opcodes.IF_ICMPGE -> greater | equal;
      default -> 0;
    };
  }

  /** Hashes the name and the code, without line numbers. */
  private static long hashMethod(ClassNode owner, MethodNode method) {
    long hash = Digests.combine(owner.name.hashCode(), (method.name + method.desc).hashCode());
    for (AbstractInsnNode instruction : method.instructions) {
      int operand = 0;
      if (instruction instanceof MethodInsnNode call) {
        operand = call.name.hashCode();
      } else if (instruction instanceof FieldInsnNode field) {
        operand = field.name.hashCode();
      } else if (instruction instanceof VarInsnNode variable) {
        operand = variable.var;
      } else if (instruction instanceof IntInsnNode constant) {
        operand = constant.operand;
      } else if (instruction instanceof LdcInsnNode load && load.cst instanceof Number number) {
        operand = number.hashCode();
      }
      if (instruction.getOpcode() >= 0) {
        hash = Digests.combine(hash, (long) operand << 8 | instruction.getOpcode());
      }
    }
    return hash;
  }

  private static String getSimpleName(String internalName) {
    return internalName.substring(internalName.lastIndexOf('/') + 1);
  }
}
