package io.crashpoint.server.node;

import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Detects that a node directory was restored by copying files. No program can set a file's change
 * time (ctime), so that of a copied marker differs from the one saved in {@code marker-state}.
 * Inode and device numbers are not compared, because a remount can change them. A match proves
 * nothing: a volume snapshot preserves the change time.
 *
 * <p>A renewal writes the unused marker, then the state, then the previous marker. So after any
 * crash the state names a marker that has not changed since.
 */
public final class CopyDetector {
  /** Only release 0.4.0 set {@code copied}: from the detection of a copy until its confirmation. */
  private record State(int markerIndex, long changeTimeNanos, boolean copied) {}

  private final Path nodeDirectory;
  private final Path stateFile;
  private final boolean newCopy;
  private @Nullable State savedState;

  /** Inspects {@code nodeDirectory}, and changes nothing. */
  public CopyDetector(Path nodeDirectory) throws IOException {
    this.nodeDirectory = nodeDirectory;
    stateFile = nodeDirectory.resolve("marker-state");
    savedState = parseState(StateFiles.loadLine(stateFile));
    newCopy = savedState != null && !matchesMarker(savedState);
  }

  /** Returns the origin for the trace. A copy may be current, so it exempts no lost data. */
  public Event.DiskOrigin getDiskOrigin() {
    return newCopy ? Event.DiskOrigin.UNKNOWN : Event.DiskOrigin.RETAINED;
  }

  /** Must precede the first renewal, which erases the evidence. The node must not be running. */
  public void markCopyAsLost() throws IOException {
    boolean copied = newCopy || (savedState != null && savedState.copied());
    if (copied && NodeDirectories.findClusterId(nodeDirectory) != null) {
      NodeDirectories.markLost(nodeDirectory);
      LoggerFactory.getLogger(CopyDetector.class)
          .warn(
              "the files in {} were copied, or their owner or mode changed; this node is lost until it catches up. If a majority of the voters is lost, stop all nodes, and run `crashpoint cluster export` and `cluster init --from`",
              nodeDirectory);
    }
  }

  /**
   * Rewrites the markers. A running node repeats this, because a tool such as rsync restores only
   * the files that changed since the backup.
   */
  public synchronized void renewMarkers() throws IOException {
    if (!Objects.equals(parseState(StateFiles.readLine(stateFile)), savedState)) {
      throw new IOException(stateFile + " was replaced or deleted while the node was running");
    }
    int markerIndex = savedState == null ? 0 : 1 - savedState.markerIndex();
    StateFiles.writeLine(getMarkerFile(markerIndex), "");
    writeState(new State(markerIndex, readChangeTime(getMarkerFile(markerIndex)), false));
    StateFiles.writeLine(getMarkerFile(1 - markerIndex), "");
  }

  private boolean matchesMarker(State state) throws IOException {
    Path file = getMarkerFile(state.markerIndex());
    return !Files.notExists(file) && readChangeTime(file) == state.changeTimeNanos();
  }

  private Path getMarkerFile(int markerIndex) {
    return nodeDirectory.resolve("marker-" + markerIndex);
  }

  private static long readChangeTime(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }

  /** A power loss may tear the line, which then is no evidence, like a missing file. */
  private static @Nullable State parseState(@Nullable String line) {
    if (line == null || !line.matches("[12] [01] [0-8][0-9]{18} [0-9a-f]+")) {
      return null;
    }
    String[] fields = line.split(" ", -1);
    State state =
        new State(Integer.parseInt(fields[1]), Long.parseLong(fields[2]), fields[3].equals("1"));
    return line.matches("1 .* [01]") || line.equals(formatState(state)) ? state : null;
  }

  private void writeState(State state) throws IOException {
    StateFiles.writeLine(stateFile, formatState(state));
    savedState = state;
  }

  /** Version 2 has a checksum where version 1 had {@code copied}. */
  private static String formatState(State state) {
    String text =
        String.format(Locale.ROOT, "2 %d %019d", state.markerIndex(), state.changeTimeNanos());
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.US_ASCII));
    return text + " " + HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
