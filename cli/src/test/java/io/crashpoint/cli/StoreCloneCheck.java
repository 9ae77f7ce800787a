package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the stages of a member's clone. It needs the packages that .ci/fleet installs. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreCloneCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void permitsNoRewindForLogStreamOfClone() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.runShell(
          """
          source %s
          load_store config/store
          query_primary "CREATE ROLE replicator LOGIN REPLICATION PASSWORD '$replication_password'"
          for name in pg_basebackup member1; do
            mkdir $name
            PGPASSWORD=$replication_password $postgres_bin/pg_receivewal --synchronous --no-loop -D $name \\
              -d "postgresql://replicator@$(list_addresses 2)/postgres?application_name=$name" &
            until [[ $(query_primary "SELECT state FROM pg_stat_replication
                WHERE application_name = '$name' AND flush_lsn IS NOT NULL") == streaming ]]; do
              kill -0 $!
              sleep 0.1
            done
            if bash $deploy_directory/check-rewind config/store; then echo $name; fi
          done >permitted-names
          kill -KILL $(jobs -p)
          """
              .formatted(TestStore.locateScript("common.sh")));
      assertThat(directory.resolve("permitted-names")).hasContent("member1");
    }
  }

  @Test
  void rejectsDirectoryWhoseRemovalWasInterrupted() throws Exception {
    Files.writeString(
        directory.resolve("interrupt_removal.py"),
        """
        import runpy, shutil, sys, types
        import patroni.__main__
        from patroni.postgresql import Postgresql

        Postgresql.remove_data_directory = lambda server: shutil.rmtree(server.data_dir + "/pg_xact")
        patroni.__main__.main = lambda: Postgresql.remove_data_directory(types.SimpleNamespace(data_dir="store-0/postgres"))
        runpy.run_path(sys.argv[1], run_name="__main__")
        """);
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.killMembers(0);
      store.runShell(
          "$(sed -n '1s/^#!//p' $(command -v patroni)) interrupt_removal.py "
              + TestStore.locateScript("patroni_main.py"));
      store.runShell(
          TestStore.locateScript("check-data-directory") + " store-0/postgres; (($? == 3))");
    }
  }

  @Test
  void createsDataDirectoryOnlyFromCompletedClone() throws Exception {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "pg_basebackup",
        """
        #!/bin/bash
        last_option=${!#}
        install -D /dev/null "${last_option#--pgdata=}/global/pg_control"
        exit $1
        """);
    launcher.writeFile(
        "config/run_clone.py",
        """
        import runpy, sys
        import patroni.__main__
        from patroni.postgresql.cancellable import CancellableSubprocess

        command = ["./pg_basebackup", sys.argv[1], "--pgdata=postgres"]
        patroni.__main__.main = lambda: sys.exit(CancellableSubprocess().call(command))
        runpy.run_path("config/patroni_main.py", run_name="__main__")
        """);
    Files.copy(
        Path.of(TestStore.locateScript("patroni_main.py")),
        directory.resolve("config/patroni_main.py"));
    String script =
        "chmod +x pg_basebackup; $(sed -n '1s/^#!//p' $(command -v patroni)) config/run_clone.py $0";
    launcher.runProcess(List.of("bash", "-c", script, "9")).assertStatus(9);
    assertThat(directory.resolve("postgres")).doesNotExist();
    launcher.runProcess(List.of("bash", "-c", script, "0")).assertStatus(0);
    assertThat(directory.resolve("postgres/global/pg_control")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_rewind", "pg_basebackup"})
  void setsParentDeathSignal(String programName) throws Exception {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(programName, "#!/bin/sh\nmkdir postgres.new\nexec setpriv --dump\n");
    launcher.writeFile(
        "run_program.py",
        """
        import runpy, sys
        import patroni.__main__
        from patroni.postgresql.cancellable import CancellableSubprocess

        patroni.__main__.main = lambda: sys.exit(CancellableSubprocess().call([sys.argv[1]]))
        runpy.run_path("config/patroni_main.py", run_name="__main__")
        """);
    String script =
        "install -D -t config $1; chmod +x $0; $(sed -n '1s/^#!//p' $(command -v patroni)) run_program.py ./$0";
    List<String> command =
        List.of("bash", "-c", script, programName, TestStore.locateScript("patroni_main.py"));
    assertThat(launcher.runProcess(command).assertStatus(0).output())
        .contains("Parent death signal: KILL");
  }

  @Test
  void rejectsCopyOfInterruptedRewindButNotBackup() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.stopMember(0);
      String script = TestStore.locateScript("check-data-directory");
      store.runShell(script + " store-0/postgres --before-rewind");
      // cp -r changes both the identity and the file metadata.
      store.runShell("cp -r store-0 backup && " + script + " backup/postgres");
      for (String path : List.of("crashpoint.identity", "base/1/pg_filenode.map", "pg_xact/0000")) {
        store.runShell(
            "rm -rf copy && cp -a store-0 copy && truncate -c -s 0 copy/postgres/" + path);
        // pg_rewind modifies base first.
        store.runShell("touch copy/postgres/base/1/pg_filenode.map");
        store.runShell(script + " copy/postgres; (($? == 3))");
      }
    }
  }

  @Test
  void countsPartialCloneAsAvailableSpace() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.runShell(
          """
          source %s
          load_store config/store
          source <(sed -n '/^lacks_space_for_clone()/,/^}/p' $deploy_directory/run-patroni)
          df() { echo 0; }
          lacks_space_for_clone
          mkdir postgres.new
          truncate -s 1G postgres.new/sparse-table
          ! lacks_space_for_clone
          """
              .formatted(TestStore.locateScript("common.sh")));
    }
  }

  @Test
  void omitsEarlierLogFromCloneSize() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.runShell(
          """
          source %s
          load_store config/store
          source <(sed -n '/^lacks_space_for_clone()/,/^}/p' $deploy_directory/run-patroni)
          for _ in {1..8}; do query_primary "SELECT pg_create_restore_point('test'), pg_switch_wal()"; done
          free_bytes=$(query_primary "SELECT sum(pg_database_size(oid)) + (48 << 20) FROM pg_database")
          df() { echo "$free_bytes"; }
          if lacks_space_for_clone; then touch lacks-space; fi
          """
              .formatted(TestStore.locateScript("common.sh")));
      ExpectedFailure.expectFailure(
          "primary-log-counts-as-clone-size",
          "lacks-space",
          () -> assertThat(directory.resolve("lacks-space")).doesNotExist());
    }
  }

  @Test
  void deletesDamagedDirectoryOnFullDisk() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      TestStore.Roles roles = store.startStore();
      // Each clone fails, as on a full disk. The standby keeps its connection.
      store.queryPrimary("ALTER ROLE replicator NOLOGIN");
      store.waitForReplay();
      store.killMembers(roles.asynchronous());
      Path memberDirectory = directory.resolve("store-" + roles.asynchronous());
      Files.delete(memberDirectory.resolve("postgres/global/pg_control"));
      Files.createFile(memberDirectory.resolve("postgres.suspect"));
      new Launcher(directory).writeFile("bin/df", "#!/bin/sh\necho Avail; echo 0\n");
      store.runShell("chmod 755 bin bin/df");
      store.startMembers(roles.asynchronous());
      store.waitForLog(roles.asynchronous(), "has no space for a clone");
      TestFleet.waitUntil(
          "postgres.damaged is deleted",
          () -> Files.notExists(memberDirectory.resolve("postgres.damaged")));
      assertThat(memberDirectory.resolve("postgres.suspect")).doesNotExist();
      store.queryPrimary("ALTER ROLE replicator LOGIN");
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }
}
