package com.example.adapter;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.example.replica.Replica;
import io.crashpoint.junit.Crashpoint;
import io.crashpoint.junit.CrashpointTarget;
import io.crashpoint.junit.ViolationError;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

@CrashpointTarget(adapter = ReplicaTarget.class, library = Replica.class)
class ReplicaCrashTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  @Test
  void keepsTheAdapterContract(Crashpoint crashpoint) {
    crashpoint.verifyTarget();
  }

  @Test
  void survivesCrashes(Crashpoint crashpoint) throws Exception {
    crashpoint.checkCampaign(Path.of("src/test/resources/campaign.yaml"));
  }

  @Test
  void losesDataWithoutTheDirectorySync(Crashpoint crashpoint) {
    ViolationError found =
        assertThrows(
            ViolationError.class,
            () -> crashpoint.checkCampaign(RESOURCES.resolve("no-directory-sync.yaml")));

    // The replay runs on this thread: set a breakpoint in StateFile and debug this test.
    ViolationError replayed =
        assertThrows(ViolationError.class, () -> crashpoint.replayFinding(found.getFindingFile()));
    assertEquals(found.getViolation(), replayed.getViolation());
  }
}
