package io.crashpoint.report;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a campaign checked, for a reader who did not start it.
 *
 * @param libraryJarNames the file names of the library's jars, which usually hold its version
 * @param baselineDirectory the output directory of the campaign that it was compared with, or null
 * @param portableCommands replay commands for a copy of the output directory on any machine
 */
public record Provenance(
    List<String> libraryJarNames,
    @Nullable Path baselineDirectory,
    ReplayCommands portableCommands,
    boolean rocksDbEmulated) {
  /** Returns a phrase that follows the name of the build, or an empty one. */
  public String describeEmulation() {
    return rocksDbEmulated ? ", with RocksDB emulated" : "";
  }

  /** Returns the command that replays {@code findingFile} from within the output directory. */
  public String formatPortableCommand(Path findingFile) {
    Path file = findingFile.toAbsolutePath();
    return portableCommands.formatFileCommand(
        file.subpath(file.getNameCount() - 2, file.getNameCount()));
  }
}
