package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.ArtifactTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JarCacheTest {
  @TempDir private Path directory;
  private int downloadCount;

  private Path locateJar(JarCache cache, String campaignId, int value) throws Exception {
    byte[] content = {(byte) value};
    return cache.locateJar(
        campaignId,
        ArtifactTable.computeHash(content),
        () -> {
          downloadCount++;
          return content;
        });
  }

  @Test
  void downloadsJarAgainOnlyIfItsFileIsDamaged() throws Exception {
    JarCache cache = new JarCache(directory, 10);
    locateJar(cache, "first", 1);
    cache.closeCampaign("first");
    Path file = locateJar(new JarCache(directory, 10), "second", 1);
    assertThat(downloadCount).isOne();

    Files.write(file, new byte[0]);
    assertThat(locateJar(cache, "third", 1)).hasBinaryContent(new byte[] {1});
  }

  @Test
  void replacesJarThatCannotBeRead() throws Exception {
    Path file = locateJar(new JarCache(directory, 10), "first", 1);
    Files.delete(file);
    // Unlike a permission, a directory also fails the reads of root.
    Files.createDirectory(file);
    assertThat(locateJar(new JarCache(directory, 10), "second", 1))
        .hasBinaryContent(new byte[] {1});
  }

  @Test
  void deletesLeastRecentlyUsedJarsOfClosedCampaigns() throws Exception {
    JarCache cache = new JarCache(directory, 1);
    Path open = Files.setLastModifiedTime(locateJar(cache, "open", 1), FileTime.fromMillis(1_000));
    Files.setLastModifiedTime(locateJar(cache, "closed", 2), FileTime.fromMillis(2_000));
    Path recent = locateJar(cache, "closed", 3);
    cache.closeCampaign("closed");
    Path newest = locateJar(cache, "next", 4);
    assertThat(directory.toFile().listFiles())
        .containsExactlyInAnyOrder(open.toFile(), recent.toFile(), newest.toFile());
  }
}
