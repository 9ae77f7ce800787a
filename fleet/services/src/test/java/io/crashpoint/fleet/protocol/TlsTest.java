package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.FleetSetup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsTest {
  @Test
  void readsKeyAmongOtherPemTextAndNamesWrongLabel(@TempDir Path directory) throws Exception {
    new FleetSetup(directory.resolve("config")).createSecrets(List.of("127.0.0.1"));
    Path certificateFile = directory.resolve("config/coordinator/tls.crt");
    Path keyFile = certificateFile.resolveSibling("tls.key");
    String key = Files.readString(keyFile);
    Files.writeString(
        keyFile,
        Files.readString(certificateFile) + "Bag Attributes\n    localKeyID: 01 02\n" + key);
    Tls.createServerContext(certificateFile, keyFile);

    Files.writeString(keyFile, key.replace("PRIVATE KEY", "EC PRIVATE KEY"));
    assertThatThrownBy(() -> Tls.createServerContext(certificateFile, keyFile))
        .hasMessageContaining("tls.key")
        .hasMessageContaining("its label is EC PRIVATE KEY");
  }
}
