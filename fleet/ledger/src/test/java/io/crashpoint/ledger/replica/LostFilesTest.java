package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class LostFilesTest {
  enum Loss {
    MISSING_IN_DIRECTORY,
    DAMAGED_IN_DIRECTORY,
    MISSING_IN_ARCHIVE
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(Loss.class)
  void restoreOmitsOnlyCampaignsThatLackFile(Loss loss) throws Exception {
    Path source;
    Path archive = directory.resolve("backup.zip");
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 1)) {
      replicas.getBackups().formatDirectories();
      ReplicatedDatabase database = replicas.startMembers();
      Ledger ledger = Ledger.wrapDatabase(database);
      ledger.migrateSchema();
      submitCampaign(ledger, "aaaaaaaaaaaa", createContent(1), createContent(2));
      submitCampaign(ledger, "bbbbbbbbbbbb", createContent(3), createContent(4));
      submitCampaign(ledger, "cccccccccccc", createContent(5), createContent(6));
      if (loss == Loss.MISSING_IN_ARCHIVE) {
        database.writeBackup(Files.newOutputStream(archive));
      }
      source = replicas.getDirectory(0);
    }
    for (int value : List.of(1, 4)) {
      String name = "files/" + ArtifactTable.computeHash(createContent(value));
      switch (loss) {
        case MISSING_IN_DIRECTORY -> Files.delete(source.resolve(name));
        case DAMAGED_IN_DIRECTORY -> Files.write(source.resolve(name), createContent(0));
        case MISSING_IN_ARCHIVE -> {
          try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            Files.delete(zip.getPath(name));
          }
        }
      }
    }

    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 3)) {
      assertThat(
              loss == Loss.MISSING_IN_ARCHIVE
                  ? restored.getBackups().restoreArchive(archive)
                  : restored.getBackups().restoreDirectories(List.of(source)))
          .containsExactly("aaaaaaaaaaaa", "bbbbbbbbbbbb");
      ReplicatedDatabase database = restored.startMembers();
      restored.waitUntilReady(database.getMembership().memberId());
      database.writeBackup(OutputStream.nullOutputStream());
      Ledger ledger = Ledger.wrapDatabase(database);
      assertThat(ledger.campaigns().listIdsByActivity("")).containsExactly("cccccccccccc");
      assertThat(ledger.campaigns().findSpecification("cccccccccccc")).contains(createContent(5));
    }
  }

  @Test
  void restoreNamesSeriesWhoseHistoryLacksFile() throws Exception {
    Path source;
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 1)) {
      replicas.getBackups().formatDirectories();
      ReplicatedDatabase database = replicas.startMembers();
      Ledger.wrapDatabase(database).migrateSchema();
      database.runTransaction(
          transaction ->
              transaction.executeUpdate(
                  "INSERT INTO finding_history VALUES ('raft, night.yaml', 1, ?)",
                  (Object) createContent(1)));
      source = replicas.getDirectory(0);
    }
    Files.delete(source.resolve("files/" + ArtifactTable.computeHash(createContent(1))));

    PrintStream standardError = System.err;
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    System.setErr(new PrintStream(messages, true, StandardCharsets.UTF_8));
    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      restored.getBackups().restoreDirectories(List.of(source));
    } finally {
      System.setErr(standardError);
    }

    assertThat(messages.toString(StandardCharsets.UTF_8))
        .contains("warning: the finding history of 'raft, night.yaml' is not restored");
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
