package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.Ledger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FleetInitIT {
  @TempDir private Path directory;

  @Test
  void keepsGeneratedCertificateOnlyIfItNamesEveryHost() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path certificateFile = directory.resolve("setup/coordinator/tls.crt");
    launcher
        .runCommand("fleet", "init", "--data", "setup", "--secrets-only", "a,b,127.0.0.1")
        .assertStatus(0);
    String certificate = Files.readString(certificateFile);

    Launcher.Result refusal =
        launcher
            .runCommand("fleet", "init", "--data", "setup", "--alias", "f", "a,b,127.0.0.1,d,e")
            .assertStatus(2);
    assertThat(refusal.errors()).contains("tls.crt is not valid for d, e, f;");
    assertThat(directory.resolve("setup/replica-0")).doesNotExist();

    launcher.runCommand("fleet", "init", "--data", "setup", "A,b,127.0.0.1").assertStatus(0);
    assertThat(directory.resolve("setup/worker/tls.crt")).hasContent(certificate);

    Files.delete(certificateFile);
    for (String hosts : new String[] {"a,b,127.0.0.1,d,e", "e"}) {
      launcher
          .runCommand("fleet", "init", "--data", "setup", "--secrets-only", hosts)
          .assertStatus(0);
    }
    assertThat(Files.readString(directory.resolve("setup/worker/tls.crt")))
        .isNotEqualTo(certificate);
  }

  @Test
  void choosesFormatOfSourceByContent() throws Exception {
    Launcher launcher = new Launcher(directory);
    Ledger.openUrl(Ledger.createSqliteUrl(directory)).close();
    Path ledgerFile = Files.move(directory.resolve("ledger.db"), directory.resolve("a b.bak"));
    Files.writeString(directory.resolve("url.txt"), "jdbc:sqlite:" + ledgerFile.toUri() + "\n");
    for (String source : new String[] {"a b.bak", "url.txt"}) {
      launcher
          .runCommand("fleet", "init", "--data", source + ".setup", "--from", source, "a,b,c")
          .assertStatus(0);
    }
  }

  /** Release 0.4.0 generated its certificates with this subject. */
  @Test
  void refusesAnySelfSignedCertificateThatLacksHost() throws Exception {
    Path secrets = Files.createDirectories(directory.resolve("setup/coordinator"));
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -subj /O=crashpoint-tls -addext subjectAltName=DNS:a,DNS:*.example";
    assertThat(new ProcessBuilder(command.split(" ")).directory(secrets.toFile()).start().waitFor())
        .isZero();

    assertThat(
            new Launcher(directory)
                .runCommand("fleet", "init", "--data", "setup", "a,b.example,c")
                .assertStatus(2)
                .errors())
        .contains("tls.crt is not valid for c;");
  }
}
