import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP2;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes one copy of ratis-server.jar for each harmless edit. */
public final class EditedBuilds {
  private static final String PACKAGE = "org/apache/ratis/server/impl/";
  private static final String EDITS = PACKAGE + "HarmlessEdits";
  private static final String SERVER = PACKAGE + "RaftServerImpl";
  private static final String COUNTER = "java/util/concurrent/atomic/AtomicLong";

  private record Edit(
      String name, String className, String methodPattern, Consumer<MethodNode> action) {}

  private static final List<Edit> ALL_EDITS =
      List.of(
          new Edit(
              "counter",
              SERVER,
              "appendEntriesAsync|requestVote|applyLogToStateMachine|changeTo.*",
              method -> prependCode(method, EditedBuilds::emitIncrement)),
          new Edit("random", SERVER, "appendEntriesAsync|requestVote", prependCall("drawTraceId")),
          new Edit("thread", SERVER, "start", prependCall("startMonitorThread")),
          new Edit("sleep", SERVER, "changeToLeader", prependCall("sleepBriefly")),
          new Edit(
              "message",
              PACKAGE + "LeaderStateImpl",
              "checkReady",
              method -> prependCode(method, code -> emitHeartbeats(code, method))),
          new Edit(
              "sync",
              "org/apache/ratis/server/raftlog/segmented/BufferedWriteChannel",
              ".*",
              EditedBuilds::repeatSyncs));

  private EditedBuilds() {}

  /** The arguments are ratis-server.jar, the directory of HarmlessEdits.class, and the output. */
  public static void main(String[] arguments) throws IOException {
    for (Edit edit : ALL_EDITS) {
      Path jar =
          Files.createDirectories(Path.of(arguments[2], edit.name())).resolve("ratis-server.jar");
      Files.copy(Path.of(arguments[0]), jar, StandardCopyOption.REPLACE_EXISTING);
      try (FileSystem archive = FileSystems.newFileSystem(jar)) {
        Files.copy(Path.of(arguments[1], EDITS + ".class"), archive.getPath(EDITS + ".class"));
        editClass(archive.getPath(edit.className() + ".class"), edit);
      }
    }
  }

  private static void editClass(Path file, Edit edit) throws IOException {
    ClassNode type = new ClassNode();
    new ClassReader(Files.readAllBytes(file)).accept(type, 0);
    int originalCount = countInstructions(type);
    type.methods.stream()
        .filter(method -> method.name.matches(edit.methodPattern()))
        .forEach(edit.action());
    if (countInstructions(type) == originalCount) {
      throw new IllegalStateException("the edit " + edit.name() + " changes nothing in " + file);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    Files.write(file, writer.toByteArray());
  }

  private static int countInstructions(ClassNode type) {
    return type.methods.stream().mapToInt(method -> method.instructions.size()).sum();
  }

  private static Consumer<MethodNode> prependCall(String name) {
    return method ->
        prependCode(method, code -> code.visitMethodInsn(INVOKESTATIC, EDITS, name, "()V", false));
  }

  private static void prependCode(MethodNode method, Consumer<MethodNode> emitter) {
    MethodNode code = new MethodNode();
    emitter.accept(code);
    method.instructions.insert(code.instructions);
  }

  /** The increment is a new preemption point of the edited method. */
  private static void emitIncrement(MethodNode code) {
    code.visitMethodInsn(INVOKESTATIC, EDITS, "createCounter", "()L" + COUNTER + ";", false);
    code.visitMethodInsn(INVOKEVIRTUAL, COUNTER, "incrementAndGet", "()J", false);
    code.visitInsn(POP2);
  }

  private static void emitHeartbeats(MethodNode code, MethodNode method) {
    code.visitVarInsn(ALOAD, 0);
    code.visitVarInsn(ALOAD, 1);
    String descriptor = "(L" + PACKAGE + "LeaderStateImpl;" + method.desc.substring(1);
    code.visitMethodInsn(INVOKESTATIC, EDITS, "sendHeartbeats", descriptor, false);
  }

  private static void repeatSyncs(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && call.name.equals("force")) {
        method.instructions.insertBefore(call, new InsnNode(DUP2));
        method.instructions.insertBefore(call, call.clone(null));
      }
    }
  }
}
