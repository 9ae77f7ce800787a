package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LostFilesTest {
  @Test
  void restoreOmitsOnlyCampaignsThatLackFile(@TempDir Path directory) throws Exception {
    Path source;
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 1)) {
      replicas.getBackups().formatDirectories();
      ReplicatedDatabase database = replicas.startMembers();
      Ledger ledger = Ledger.wrapDatabase(database);
      ledger.migrateSchema();
      submitCampaign(ledger, "aaaaaaaaaaaa", createContent(1), createContent(2));
      submitCampaign(ledger, "bbbbbbbbbbbb", createContent(3), createContent(4));
      submitCampaign(ledger, "cccccccccccc", createContent(5), createContent(6));
      for (int value : List.of(1, 4)) {
        String hash = ArtifactTable.computeHash(createContent(value));
        Files.delete(database.getFileReplicator().getFiles().locateFile(hash));
      }
      source = replicas.getDirectory(0);
    }

    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 3)) {
      assertThat(restored.getBackups().restoreDirectories(List.of(source)))
          .containsExactly("aaaaaaaaaaaa", "bbbbbbbbbbbb");
      ReplicatedDatabase database = restored.startMembers();
      restored.waitUntilReady(database.getMembership().memberId());
      database.writeBackup(OutputStream.nullOutputStream());
      Ledger ledger = Ledger.wrapDatabase(database);
      assertThat(ledger.campaigns().listIdsByActivity("")).containsExactly("cccccccccccc");
      assertThat(ledger.campaigns().findSpecification("cccccccccccc")).contains(createContent(5));
    }
  }

  private static void submitCampaign(Ledger ledger, String id, byte[] specification, byte[] jar) {
    List<String> hashes = List.of(ledger.artifacts().saveArtifact(jar));
    MergeResult plan =
        new MergeResult(
            new byte[0],
            List.of(),
            new byte[] {1},
            false,
            new CampaignProgress(0, 0, 0, 0, 0, 0, List.of()),
            null);
    ledger
        .campaigns()
        .submitCampaign(
            id,
            "checker",
            new Submission(id, specification, hashes, Map.of(), 0, null, 1, Map.of(), plan));
  }

  private static byte[] createContent(int value) {
    byte[] content = new byte[UpdateRecorder.MIN_FILE_BYTES];
    Arrays.fill(content, (byte) value);
    return content;
  }
}
