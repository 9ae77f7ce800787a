package io.crashpoint.sandbox.coverage;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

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

  /** Probes at all branches cost a fifth of a campaign's speed: journal/search-feedback.md. */
  private static final Pattern RECOVERY_NAME =
      Pattern.compile(
          "(?i:recover|restor|replay|repair|rebuild|reconcil|truncat)|[.$]load|Load(er|\\b)");

  private SiteFinder() {}

  static boolean canHoldProbes(MethodNode method) {
    return !method.name.equals("<clinit>") && method.instructions.size() <= MAX_INSTRUCTION_COUNT;
  }

  /** Returns the sites of {@code method} in code order, by the instruction that each precedes. */
  static Map<AbstractInsnNode, CoverageSite> findSites(
      ClassNode owner, MethodNode method, CoverageLevel level) {
    return canHoldProbes(method) ? findSitesOfAnyLength(owner, method, level) : Map.of();
  }

  /** Like {@link #findSites}, but the probes of the result may not fit into {@code method}. */
  static Map<AbstractInsnNode, CoverageSite> findSitesOfAnyLength(
      ClassNode owner, MethodNode method, CoverageLevel level) {
    Map<AbstractInsnNode, CoverageSite> sites = new LinkedHashMap<>();
    Map<LabelNode, String> caughtTypes = new HashMap<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      // The compiler catches any exception for finally, and Throwable for try-with-resources.
      if (block.type != null && !block.type.equals("java/lang/Throwable")) {
        caughtTypes.putIfAbsent(block.handler, getSimpleName(block.type));
      }
    }
    long methodHash =
        Digests.combine(owner.name.hashCode(), (method.name + method.desc).hashCode());
    boolean withBranches =
        level == CoverageLevel.FULL
            || RECOVERY_NAME.matcher(getSimpleName(owner.name) + "." + method.name).find();
    String caughtType = null;
    int line = 0;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode number) {
        line = number.line;
      } else if (instruction instanceof LabelNode label) {
        caughtType = caughtTypes.getOrDefault(label, caughtType);
      } else if (instruction.getOpcode() >= 0) {
        CoverageSite.Kind kind =
            caughtType == null
                ? classifyInstruction(instruction, withBranches)
                : CoverageSite.Kind.HANDLER;
        if (level == CoverageLevel.FULL && sites.isEmpty()) {
          kind = CoverageSite.Kind.ENTRY;
        }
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

  /**
   * Returns the switches of {@code method}, and the first instruction of each handler of Throwable.
   * They are no sites, but a part of a recovery's path.
   */
  static List<AbstractInsnNode> findCaseInstructions(MethodNode method) {
    List<AbstractInsnNode> instructions = new ArrayList<>();
    Set<LabelNode> handlers = new HashSet<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      if ("java/lang/Throwable".equals(block.type)) {
        handlers.add(block.handler);
      }
    }
    boolean handlerStarted = false;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LabelNode label) {
        handlerStarted |= handlers.contains(label);
      } else if (instruction.getOpcode() >= 0) {
        // A frame may name the label before a NEW, so no probe may come between them.
        if (isSwitch(instruction) || (handlerStarted && instruction.getOpcode() != Opcodes.NEW)) {
          instructions.add(instruction);
          handlerStarted = false;
        }
      }
    }
    return instructions;
  }

  static boolean isSwitch(AbstractInsnNode instruction) {
    return instruction.getOpcode() == Opcodes.TABLESWITCH
        || instruction.getOpcode() == Opcodes.LOOKUPSWITCH;
  }

  private static CoverageSite.@Nullable Kind classifyInstruction(
      AbstractInsnNode instruction, boolean withBranches) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      return call.owner.startsWith("java/")
              && STORAGE_CALL.matcher(call.owner + "." + call.name).matches()
          ? CoverageSite.Kind.STORAGE_CALL
          : null;
    }
    return withBranches
            && instruction instanceof JumpInsnNode
            && opcode != Opcodes.GOTO
            && opcode != Opcodes.JSR
        ? CoverageSite.Kind.BRANCH
        : null;
  }

  private static int computeTakenOutcomes(AbstractInsnNode instruction) {
    int less = 1 << CoverageRecorder.LESS;
    int equal = 1 << CoverageRecorder.EQUAL;
    int greater = 1 << CoverageRecorder.GREATER;
    return switch (instruction.getOpcode()) {
      case Opcodes.IFEQ, Opcodes.IF_ICMPEQ, Opcodes.IF_ACMPEQ, Opcodes.IFNULL -> equal;
      case Opcodes.IFNE, Opcodes.IF_ICMPNE, Opcodes.IF_ACMPNE, Opcodes.IFNONNULL -> less | greater;
      case Opcodes.IFLT, Opcodes.IF_ICMPLT -> less;
      case Opcodes.IFLE, Opcodes.IF_ICMPLE -> less | equal;
      case Opcodes.IFGT, Opcodes.IF_ICMPGT -> greater;
      case Opcodes.IFGE, Opcodes.IF_ICMPGE -> greater | equal;
      default -> 0;
    };
  }

  private static String getSimpleName(String internalName) {
    return internalName.substring(internalName.lastIndexOf('/') + 1);
  }
}
