package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No recovery sees damage in a file's last synced batch, whatever happens after the damage. */
class DamageTest {
  private static final String TWO_BATCHES =
      "append log a*600; fsync log; append log b*600; fsync log";

  private static String readFirstBatch(TestDisk disk) throws IOException {
    return Files.readString(disk.getPath("log"), StandardCharsets.ISO_8859_1).substring(0, 600);
  }

  @Test
  void removingTheLaterBatchUndoesTheDamage() throws IOException {
    for (String script :
        List.of("truncate log 600", "append log c; truncate log 600", "write log 600 c")) {
      TestDisk running = new TestDisk().runScript(TWO_BATCHES);
      TestDisk restarted =
          new TestDisk(running.createImage(DiskModel.CORRUPT, Loss.parse("flip-bit")));
      assertThat(running.disk.damageFile(1) && running.disk.damageFile(-1)).isTrue();
      for (TestDisk disk : List.of(running, restarted)) {
        assertThat(readFirstBatch(disk)).isNotEqualTo("a".repeat(600));
        assertThat(readFirstBatch(disk.runScript(script))).isEqualTo("a".repeat(600));
        assertThat(disk.collectListedOutcomes(DiskModel.LINUX))
            .allMatch(files -> files.startsWith("log=a*600"));
      }
    }
  }

  @Test
  void appendsKeepTheDamage() throws IOException {
    TestDisk disk = new TestDisk().runScript(TWO_BATCHES);
    assertThat(disk.createImage(DiskModel.CORRUPT, Loss.ALL).isDamaged()).isFalse();
    assertThat(disk.createImage(DiskModel.CORRUPT, Loss.parse("zero-sector")).isDamaged()).isTrue();
    disk.disk.damageFile(1);
    assertThat(new TestDisk(disk.createImage(DiskModel.LINUX, Loss.ALL)).disk.isDamaged()).isTrue();
    assertThat(readFirstBatch(disk.runScript("append log c; fsync log")))
        .isNotEqualTo("a".repeat(600));
  }

  @Test
  void batchOfZerosDoesNotExposeTheBatchBeforeIt() throws IOException {
    TestDisk disk = new TestDisk().runScript("append log a*600; fsync log; append log b*600");
    disk.interceptor = call -> call.kind() == CallKind.SYNC ? IoFault.EIO : null;
    assertThatThrownBy(() -> disk.runScript("fsync log")).hasMessage("Input/output error");
    assertThat(disk.runScript("fdatasync log").collectAllOutcomes(DiskModel.CORRUPT))
        .containsOnly("log=a*600+0*600");
  }
}
