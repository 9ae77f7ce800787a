package io.crashpoint.cli;

import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.List;

/**
 * Moves the earlier report for a {@code check} that ended before it could do so. A campaign that
 * has started reserves its directory for the start script, so its own report stays.
 */
public final class ReportArchiver {
  private ReportArchiver() {}

  /** Takes the {@code arguments} of that command. */
  public static void main(String[] arguments) {
    CheckCommand.archiveAfterUsageError(
        List.of(arguments), new PrintWriter(System.err, true, Charset.defaultCharset()));
  }
}
