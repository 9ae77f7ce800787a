package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Changes one method of a third-party library to return a future that never completes. */
class UnansweredRequestIT {
  private static final String FUTURE_TYPE = "java/util/concurrent/CompletableFuture";
  private static final String SCRIPT =
      """
      steps: [{write: 3}, {catch_up: all}, {change_voters: {to: [A, B], until: requested}}]
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "ratis, org/apache/ratis/server/impl/RaftServerProxy, setConfigurationAsync, setConfigurationAsync",
    "kafka, org/apache/kafka/raft/KafkaRaftClient, handleRemoveVoterRequest, RemoveRaftVoter",
    "jgroups-raft, org/jgroups/protocols/raft/RAFT, removeServer, removeServer"
  })
  void reportsRequestThatNeverCompletes(
      String target, String className, String methodName, String requestName) throws IOException {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), target, List.of());
    List<Path> jars = new ArrayList<>();
    for (Path original : bundle.libraryJars()) {
      Path jar = Files.copy(original, directory.resolve(original.getFileName()));
      jars.add(jar);
      try (FileSystem entries = FileSystems.newFileSystem(jar)) {
        Path classFile = entries.getPath(className + ".class");
        if (Files.exists(classFile)) {
          Files.write(classFile, replaceMethod(Files.readAllBytes(classFile), methodName));
        }
      }
    }

    try (Build build = Build.loadBuild(bundle.withLibraryJars(jars))) {
      Scenario scenario = build.createScenario(ConfigReader.parse("script.yaml", SCRIPT));
      RunOutcome outcome = Simulation.runScenario(build.target(), scenario, RunListener.NONE);

      assertThat(outcome.violation()).as("the violation of %s", outcome).isNotNull();
      assertThat(outcome.violation().message())
          .contains("did not complete a call of " + requestName);
    }
  }

  private static byte[] replaceMethod(byte[] classFile, String methodName) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, 0);
    type.methods.replaceAll(method -> method.name.equals(methodName) ? createStub(method) : method);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static MethodNode createStub(MethodNode method) {
    MethodNode stub = new MethodNode(method.access, method.name, method.desc, null, null);
    stub.visitTypeInsn(Opcodes.NEW, FUTURE_TYPE);
    stub.visitInsn(Opcodes.DUP);
    stub.visitMethodInsn(Opcodes.INVOKESPECIAL, FUTURE_TYPE, "<init>", "()V", false);
    stub.visitInsn(Opcodes.ARETURN);
    return stub;
  }
}
