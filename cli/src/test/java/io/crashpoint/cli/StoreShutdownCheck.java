package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Stops a Patroni that would not exit. It needs the packages that .ci/fleet installs. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreShutdownCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void clonesMemberWhosePatroniDoesNotExit() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int standby = store.startStore().asynchronous();
      TestFleet.sendSignal("STOP", store.findPatroni(standby));
      Path memberDirectory = directory.resolve("store-" + standby);
      Files.createFile(memberDirectory.resolve("postgres/crashpoint.suspect"));
      store.waitForLog(standby, "may be a file copy");
      store.waitUntilReady();
      assertThat(memberDirectory.resolve("postgres.damaged/PG_VERSION")).exists();
      assertThat(memberDirectory.resolve("postgres.damaged/postmaster.pid")).doesNotExist();
      store.commitAndAudit();
    }
  }

  @Test
  void stopsPatroniLoggerAfterSigtermDuringLogCall() throws Exception {
    Files.writeString(
        directory.resolve("interrupt_logger.py"),
        """
        import logging, runpy, sys, time
        import patroni.__main__
        from patroni.log import PatroniLogger

        def exit_after_release(frame, event, function):
            if event == "c_return" and frame.f_code.co_name == "notify" and function.__name__ == "release":
                sys.exit()

        def wait_for_waiters(logger, waiter_count):
            while len(logger._queue_handler.queue.not_empty._waiters) < waiter_count:
                time.sleep(0.01)

        def interrupt_logger():
            logger = PatroniLogger()
            logger.start()
            wait_for_waiters(logger, 1)
            sys.setprofile(exit_after_release)
            try:
                logging.warning("interrupted record")
            except SystemExit:
                wait_for_waiters(logger, 2)
                logger.shutdown()
                print("the logger has stopped")

        patroni.__main__.main = interrupt_logger
        runpy.run_path(sys.argv[1], run_name="__main__")
        """);
    try (TestStore store = new TestStore(directory, 3)) {
      store.runShell(
          "timeout 40 $(sed -n '1s/^#!//p' $(command -v patroni)) interrupt_logger.py %s &>output; true"
              .formatted(TestStore.locateScript("patroni_main.py")));
      assertThat(directory.resolve("output")).content().contains("the logger has stopped\n");
    }
  }
}
