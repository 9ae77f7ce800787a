package io.crashpoint.trace.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignTraceFileTest {
  @TempDir Path directory;

  @Test
  void keepsAFileWithoutALineFeed() throws IOException {
    Path file = Files.writeString(directory.resolve("profile.trace"), "samples");
    var manifest = new TraceManifest(ProtocolProfile.JOINT_CONSENSUS, Configuration.EMPTY, true);

    assertThatThrownBy(
            () -> TraceDirectoryWriter.createOrdered(directory, manifest, TraceEncoding.NDJSON))
        .hasMessageContainingAll("profile.trace", "choose another directory");
    assertThat(file).hasContent("samples");
  }
}
