package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Faulty libraries for the checks that do not apply to the Raft target's protocol profile. */
class OtherProfileMutantsIT {
  private static final String LATE_APPLY = "check-examples/configuration-applied-with-next-command";

  @TempDir Path directory;

  @Test
  void rejectsAChangeThatOnlyOutdatedVotersCommit() throws IOException {
    String script =
        """
        cluster: {voters: 5},
        steps: [{elect: A}, {write: 3}, {catch_up: all}, {slow_down: {nodes: [%s], delay: 50ms, duration: 2s}},
          {change_voters: [A, B, C]}, {write: 3}]
        """;
    try (Build build = loadVariant(OnApplyTarget.class, Launcher.buildMutant(LATE_APPLY))) {
      assertCause(
          ScriptRuns.runScript(build, script.formatted("B, C")), SubCase.PREVIOUS_CHANGE_UNAPPLIED);
      assertThat(ScriptRuns.runScript(build, script.formatted("D, E")).violation()).isNull();
    }
  }

  @Test
  void rejectsACampaignBeforeACommittedChangeIsApplied() throws IOException {
    String script =
        """
        cluster: {voters: 4},
        steps: [{elect: A}, {write: 3}, {change_voters: [A, B, C]}, %s {wait: 1s}, {elect: B}]
        """;
    try (Build build = loadVariant(OnApplyTarget.class, Launcher.buildMutant(LATE_APPLY))) {
      assertCause(
          ScriptRuns.runScript(build, script.formatted("")),
          SubCase.CAMPAIGN_WITH_UNAPPLIED_CHANGE);
      assertThat(ScriptRuns.runScript(build, script.formatted("{write: 1},")).violation()).isNull();
    }
  }

  @Test
  void rejectsDifferentVotersAtOneIndex() throws IOException {
    String script = "steps: [{elect: A}, {write: 3}, {change_voters: [A, B, D]}, {write: 3}]";
    Path mutant = Launcher.buildMutant("check-examples/follower-drops-outgoing-voters");
    try (Build build = loadVariant(ReducedClaimsTarget.VotersLevel.class, mutant)) {
      assertCause(ScriptRuns.runScript(build, script), SubCase.APPLIED_CONFIGURATION_DIFFERS);
    }
    try (Build build = loadVariant(ReducedClaimsTarget.VotersLevel.class)) {
      assertThat(ScriptRuns.runScript(build, script).violation()).isNull();
    }
  }

  /** The faulty coordinator appoints the last member of its view that has voted. */
  @Test
  void rejectsTheAppointmentOfANodeWithAShorterLog() throws IOException {
    String script =
        """
        cluster: {voters: 5},
        steps: [{elect: A}, {write: 3}, {isolate: E}, {write: 3}, {isolate: [A, B]}, {heal: E}, {wait: 10s}]
        """;
    Path original =
        TargetBundle.locate(Main.getHome(), "jgroups-raft", List.of()).libraryJars().get(0);
    Path mutant = Files.copy(original, directory.resolve(original.getFileName()));
    try (FileSystem entries = FileSystems.newFileSystem(mutant)) {
      Path file = entries.getPath("org/jgroups/protocols/raft/election/BaseElection.class");
      Files.write(file, removeLogComparison(Files.readAllBytes(file)));
    }

    try (Build build = ScriptRuns.loadBuild("jgroups-raft", mutant)) {
      assertCause(ScriptRuns.runScript(build, script), SubCase.APPOINTED_LOG_BEHIND);
    }
    try (Build build = ScriptRuns.loadBuild("jgroups-raft")) {
      assertThat(ScriptRuns.runScript(build, script).violation()).isNull();
    }
  }

  private static byte[] removeLogComparison(byte[] classFile) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, 0);
    type.methods.replaceAll(method -> method.name.equals("isHigher") ? createStub(method) : method);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static MethodNode createStub(MethodNode method) {
    MethodNode stub = new MethodNode(method.access, method.name, method.desc, null, null);
    stub.visitInsn(Opcodes.ICONST_1);
    stub.visitInsn(Opcodes.IRETURN);
    return stub;
  }

  private Build loadVariant(Class<? extends Target> variant, Path... libraryJars)
      throws IOException {
    Path bundle =
        RaftVariantBundle.createBundle(Files.createTempDirectory(directory, "bundle"), variant);
    return ScriptRuns.loadBuild(bundle.toString(), libraryJars);
  }

  private static void assertCause(RunOutcome outcome, SubCase expected) {
    assertThat(outcome.violation()).as("the violation of %s", outcome).isNotNull();
    assertThat(outcome.violation().cause())
        .as(outcome.violation().message())
        .isEqualTo(expected.getId());
  }
}
