package io.crashpoint.target;

import io.crashpoint.target.internal.DefaultFileRole;
import io.crashpoint.target.internal.LibraryConstants;
import io.crashpoint.target.internal.SocketInterception;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.target.optional.StreamDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link Target} may declare about its library. Each default promises nothing, so a
 * campaign uses a feature, injects a fault or checks a promise only once it is declared.
 */
public interface TargetDeclarations {
  // What the library supports and survives

  /** Returns what the library supports beyond writes, restarts and snapshots. */
  default Set<Capability> getCapabilities() {
    return Set.of();
  }

  /**
   * Returns the disk models under which the library claims to be correct: process, linux, portable
   * or torn.
   */
  default List<String> getDiskModels() {
    return List.of("process", "linux");
  }

  /** Returns the sizes up to which generated scenarios test the library. */
  default SizeLimits getSizeLimits() {
    return SizeLimits.UNDECLARED;
  }

  /**
   * Returns the size up to which an idle leader with {@code settings} and without faults accepts
   * every command, whatever it has accepted before; 0 promises nothing.
   */
  default int getAcceptedCommandBytes(NodeSettings settings) {
    return 0;
  }

  /**
   * Returns whether the nodes talk through their own TCP connections, which generated scenarios
   * then reset. The default is whether the adapter says {@code sockets=simulated}.
   */
  default boolean usesSockets() {
    return getClass().getClassLoader() instanceof SocketInterception loader
        && loader.simulatesSockets();
  }

  /**
   * Returns how many times faster than a scenario's time the nodes' clocks run, at least 1. {@link
   * NodeSettings} has the timeouts in the nodes' time. A server with fixed waits of a second
   * returns 10, so that the default election timeout of 200 ms is 2 s to it.
   */
  default int getTimeScale() {
    return 1;
  }

  /**
   * Returns whether the nodes need clocks that agree, as for leases or a check of the skew. {@code
   * clock.offset} and {@code clock.skew_percent} then have no effect.
   */
  default boolean needsSynchronizedClocks() {
    return false;
  }

  /**
   * Returns whether the library stores the commands in a state and in snapshots of its own. The
   * adapter then applies to the {@link KeyValueStateMachine} what the node serves, and reads each
   * recovered command back as an entry. It marks a snapshot with {@link
   * KeyValueStateMachine#captureSnapshot()}, and an install with the claims {@code InstallStarted}
   * and {@code InstallFinished}.
   */
  default boolean keepsOwnSnapshots() {
    return false;
  }

  /** Returns the library's tools for a backup and a restore, or null if it has none. */
  default @Nullable BackupTools getBackupTools() {
    return null;
  }

  // Library settings

  /**
   * Returns each library setting with the values that a campaign chooses from. The first value is
   * the default.
   */
  default SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>();
  }

  /**
   * Returns the type of each library setting. A value outside its type is a usage error. A setting
   * without a type is a boolean if its choices are all true or false; any other gets the text of
   * the configuration file.
   */
  default Map<String, SettingType> getSettingTypes() {
    return Map.of();
  }

  /**
   * Returns the settings that may differ between nodes and change between starts: names of library
   * settings, {@code snapshot.chunk_bytes} and {@code snapshot.interval}.
   */
  default Set<String> getChangeableSettings() {
    return Set.of();
  }

  /**
   * Returns the values that library settings need for {@link Capability#PROGRESS_UNDER_LOAD}, such
   * as a catch-up timeout that outlasts a slow transfer. Generated runs under load use them.
   */
  default Map<String, String> getLoadSettings() {
    return Map.of();
  }

  /**
   * Returns the library settings that a command of {@code commandBytes} needs, where the default
   * choices keep a buffer small. A run gets them unless its profile gives another value.
   */
  default Map<String, String> getCommandSettings(long commandBytes) {
    return Map.of();
  }

  // Promises that depend on settings or files; each turns on a check

  /**
   * Returns whether, if all nodes have such {@code settings}, a node that loses only some of its
   * links leaves the majority undisturbed. That takes pre-vote, and a leader that steps down
   * without a quorum. Otherwise {@link Capability#PROGRESS_WITH_MAJORITY} is checked with the
   * minority isolated.
   */
  default boolean toleratesPartialPartitions(NodeSettings settings) {
    return false;
  }

  /**
   * Returns whether a leader with such {@code settings} completes each reported request within 100
   * election timeouts, even one that needs an unreachable node.
   */
  default boolean hasRequestTimeouts(NodeSettings settings) {
    return false;
  }

  /**
   * Returns the log's retention under {@code settings}, which enables the rule against resource
   * leaks; null if the library bounds its files by age or total size instead.
   */
  default @Nullable LogRetention getLogRetention(NodeSettings settings) {
    return null;
  }

  /** Returns the limits that the files of an idle member keep under {@code settings}. */
  default List<FileLimit> getFileLimits(NodeSettings settings) {
    return List.of();
  }

  /**
   * Returns whether a recovery deletes obsolete files before it writes to {@code path}, so that
   * they cannot make that write fail on a full disk.
   */
  default boolean freesSpaceBeforeWriting(String path) {
    return false;
  }

  // What the checker cannot know of the library's formats

  /**
   * Returns the role of the file or directory at {@code path}, relative to the data directory.
   * Files of one role are interchangeable to the explorer, so a role holds no index, term or random
   * name. Finding ids depend on roles, so a random part that remains defeats mutes and baselines.
   * The default replaces each UUID with "ID" and each run of digits with "N".
   */
  default String getFileRole(String path) {
    return DefaultFileRole.computeRole(path);
  }

  /** Returns the decoders that a target with sockets needs for {@code MESSAGES}, or null. */
  default StreamDecoder.@Nullable Factory getStreamDecoders() {
    return null;
  }

  /**
   * Returns the library's wire format, or null if it has none. Without it, nodes of two builds
   * never run together.
   */
  default @Nullable PayloadCodec getPayloadCodec() {
    return null;
  }

  /**
   * Returns the sizes and counts at which the library may change its behaviour, besides its
   * settings. The default is the constants in the library's bytecode.
   */
  default List<Long> listSizeBoundaries() {
    return getClass().getClassLoader() instanceof LibraryConstants constants
        ? constants.listConstants()
        : List.of();
  }
}
