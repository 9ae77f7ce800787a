package io.crashpoint.sandbox.coverage;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Instruments the classes of one library for the {@link CoverageRecorder}, and numbers their sites.
 * The numbers depend on the order in which classes are loaded; {@link CoverageSite#hash} does not.
 */
public final class LibraryCoverage {
  /** The internal name of the class that instrumented code calls. */
  public static final String RECORDER = Type.getInternalName(CoverageRecorder.class);

  private static final String PROBE_SUFFIX = "L" + RECORDER + ";I)";

  private volatile CoverageSite[] sites = new CoverageSite[0];

  public CoverageSite getSite(int siteIndex) {
    return sites[siteIndex];
  }

  /** Returns the sites of {@code classFile}, without loading it. */
  public static List<CoverageSite> listSites(byte[] classFile) {
    ClassNode owner = readClass(classFile);
    return owner.methods.stream()
        .flatMap(method -> SiteFinder.findSites(owner, method).values().stream())
        .toList();
  }

  /** Returns {@code classFile} with a probe at each site. */
  public synchronized byte[] instrumentClass(byte[] classFile) {
    ClassNode owner = readClass(classFile);
    List<CoverageSite> allSites = new ArrayList<>(Arrays.asList(sites));
    for (MethodNode method : owner.methods) {
      Map<AbstractInsnNode, CoverageSite> methodSites = SiteFinder.findSites(owner, method);
      if (!methodSites.isEmpty()) {
        int variable = declareRecorder(method);
        methodSites.forEach(
            (instruction, site) -> {
              int slot = allSites.size() << CoverageRecorder.SLOT_SHIFT;
              insertProbe(method.instructions, instruction, site.kind(), variable, slot);
              allSites.add(site);
            });
      }
    }
    sites = allSites.toArray(CoverageSite[]::new);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    owner.accept(writer);
    return writer.toByteArray();
  }

  private static ClassNode readClass(byte[] classFile) {
    ClassNode owner = new ClassNode();
    new ClassReader(classFile).accept(owner, ClassReader.EXPAND_FRAMES);
    return owner;
  }

  /** Adds a local variable that holds the thread's recorder, and returns its index. */
  private static int declareRecorder(MethodNode method) {
    int variable = LocalVariables.declareVariable(method, RECORDER);
    method.instructions.insert(new VarInsnNode(Opcodes.ASTORE, variable));
    method.instructions.insert(
        new MethodInsnNode(Opcodes.INVOKESTATIC, RECORDER, "getCurrent", "()L" + RECORDER + ";"));
    return variable;
  }

  private static void insertProbe(
      InsnList code, AbstractInsnNode instruction, CoverageSite.Kind kind, int variable, int slot) {
    int opcode = instruction.getOpcode();
    InsnList probe = new InsnList();
    MethodInsnNode call;
    if (kind == CoverageSite.Kind.HANDLER) {
      call = new MethodInsnNode(Opcodes.INVOKEVIRTUAL, RECORDER, "recordSlot", "(I)V");
    } else if (kind == CoverageSite.Kind.STORAGE_CALL) {
      call = new MethodInsnNode(Opcodes.INVOKEVIRTUAL, RECORDER, "enterStorageCall", "(I)V");
      code.insert(
          instruction,
          new MethodInsnNode(Opcodes.INVOKEVIRTUAL, RECORDER, "exitStorageCall", "()V"));
      code.insert(instruction, new VarInsnNode(Opcodes.ALOAD, variable));
    } else if (opcode == Opcodes.LCMP) {
      call = createStaticCall("compareLongs", "JJ", "I");
    } else if (kind == CoverageSite.Kind.COMPARISON) {
      probe.add(new InsnNode(Opcodes.DUP2));
      call = createStaticCall("recordInts", "II", "V");
    } else if (opcode <= Opcodes.IFLE) {
      probe.add(new InsnNode(Opcodes.DUP));
      call = createStaticCall("recordInt", "I", "V");
    } else {
      boolean nullTest = opcode >= Opcodes.IFNULL;
      probe.add(new InsnNode(nullTest ? Opcodes.DUP : Opcodes.DUP2));
      probe.add(new InsnNode(nullTest ? Opcodes.ACONST_NULL : Opcodes.NOP));
      call = createStaticCall("recordReferences", "Ljava/lang/Object;Ljava/lang/Object;", "V");
    }
    probe.add(new VarInsnNode(Opcodes.ALOAD, variable));
    probe.add(new LdcInsnNode(slot));
    probe.add(call);
    code.insertBefore(instruction, probe);
    if (opcode == Opcodes.LCMP) {
      code.remove(instruction);
    }
  }

  private static MethodInsnNode createStaticCall(String name, String operands, String result) {
    return new MethodInsnNode(
        Opcodes.INVOKESTATIC, RECORDER, name, "(" + operands + PROBE_SUFFIX + result);
  }
}
