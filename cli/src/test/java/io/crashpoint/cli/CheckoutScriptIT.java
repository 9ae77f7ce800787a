package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs ./crashpoint in a checkout of two empty modules, with a Maven that does nothing. */
class CheckoutScriptIT {
  @TempDir Path directory;

  @Test
  void aRemovedSourceLeavesNoOutputOfItsModule() {
    String script =
        """
        set -e
        mkdir -p bin build deploy cli/src/main/bin {cli,targets/raft}/target targets/raft/src/main
        touch pom.xml {cli,targets/raft}/pom.xml cli/src/main/removed.txt build/built
        ln -s "$(type -P true)" bin/mvn
        ln -s "$(type -P true)" cli/src/main/bin/crashpoint
        cp "$0" crashpoint
        find . ! -type l -exec touch -t 202001010000 {} +
        touch -h -t 202001010000 cli/src/main/bin/crashpoint
        rm cli/src/main/removed.txt
        PATH=$PWD/bin:$PATH ./crashpoint
        """;

    new Launcher(directory)
        .runProcess(List.of("bash", "-c", script, Launcher.ROOT.resolve("crashpoint").toString()))
        .assertStatus(0);

    assertThat(directory.resolve("cli/target")).doesNotExist();
    assertThat(directory.resolve("targets/raft/target")).exists();
  }
}
