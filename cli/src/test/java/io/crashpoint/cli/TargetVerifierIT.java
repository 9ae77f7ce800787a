package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.Target;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetVerifierIT {
  @TempDir Path directory;

  @Test
  void requiresAGrantedVote() throws IOException {
    assertThat(verifyTarget(FlawedAdapter.UndecodedVote.class).assertStatus(1).output())
        .contains("no VOTE_RESPONSE with success");
  }

  @Test
  void requiresADeclaredCleanStop() throws IOException {
    assertThat(verifyTarget(FlawedAdapter.MissingStop.class).assertStatus(1).output())
        .containsPattern("failed +clean stop");
  }

  @Test
  void rejectsFileRolesThatDifferBetweenNodes() throws IOException {
    assertThat(verifyTarget(FlawedAdapter.HostNameInPath.class).assertStatus(1).output())
        .containsPattern("failed +file roles");
  }

  @Test
  void transferThatNoEventShowsIsUncovered() throws IOException {
    assertThat(verifyTarget(ReducedClaimsTarget.StateMachineLevel.class).output())
        .containsPattern("uncovered +leadership transfer");
  }

  private Launcher.Result verifyTarget(Class<? extends Target> adapter) throws IOException {
    return new Launcher(directory)
        .runCommand(
            "verify-target",
            "--target",
            RaftVariantBundle.createBundle(directory, adapter),
            "--runs",
            2);
  }
}
