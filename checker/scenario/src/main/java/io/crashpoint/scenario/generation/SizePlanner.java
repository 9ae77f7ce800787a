package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;

import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.distribution.Distribution;
import io.crashpoint.scenario.distribution.SizeDistribution;
import io.crashpoint.scenario.distribution.SizePlan;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.target.Capability;
import io.crashpoint.target.LogRetention;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Draws the {@link SizePlan} of one generated run. It changes no setting that the profile gives,
 * and enlarges one quantity at a time, because their costs multiply.
 *
 * <p>For the same reason, a run whose quantity exceeds its {@code SHORT_RUN} threshold is
 * shortened: it has few other steps, and the simplest value of each setting that multiplies its
 * cost.
 */
final class SizePlanner {
  private static final long MIN_COMMAND_BYTES = 256;
  private static final long MAX_COMMAND_BYTES = 64 << 20;
  private static final long MIN_COUNT = 32;
  private static final long MAX_ENTRY_COUNT = 70_000;
  private static final long MAX_CHUNK_COUNT = 70_000;
  private static final long MIN_CHUNK_BYTES = 64;

  private static final long MAX_SNAPSHOT_BYTES = 64 << 20;

  private static final long HUGE_CHUNK_BYTES = 1 << 20;

  /** The chunk count that a large state needs at most, where the chunk size is free. */
  private static final long FEW_CHUNK_COUNT = 32;

  private static final long CHUNKS_PER_VALUE = 16;

  private static final long SHORT_RUN_BYTES = 1 << 20;
  private static final long SHORT_RUN_SNAPSHOT_BYTES = 8 << 20;
  private static final long SHORT_RUN_COUNT = 1_500;

  // What a series of entries may amount to, whatever the size of its values, files and snapshots.
  private static final long MAX_SERIES_BYTES = 16 << 20;
  private static final long MAX_SERIES_FILE_COUNT = 1_100;
  private static final long MAX_SERIES_SNAPSHOT_BYTES = 100_000_000;

  /** An estimate of the bytes that a log record adds to its value. */
  private static final long RECORD_OVERHEAD_BYTES = 40;

  /** Besides the generator's inputs, these multiply the cost of each entry or chunk. */
  private static final Set<Setting<?>> COST_FACTORS =
      Set.of(
          ClusterSettings.VOTERS,
          TrafficSettings.VALUE_BYTES,
          TrafficSettings.READ_PERCENT,
          ClusterSettings.SNAPSHOT_INTERVAL,
          EnvironmentSettings.DISK_STALL_PPM,
          EnvironmentSettings.LOSS_PPM,
          EnvironmentSettings.DUPLICATE_PPM,
          EnvironmentSettings.REORDER_PPM,
          EnvironmentSettings.REPLAY_PERCENT,
          TrafficSettings.DEGENERATE_PERCENT);

  // The value of each quantity that doubles the CPU time of a small run: journal/sizes.md.
  private static final long DOUBLING_COMMAND_BYTES = 4_000_000;
  private static final long DOUBLING_SNAPSHOT_BYTES = 400_000;
  private static final long DOUBLING_ENTRY_COUNT = 200;
  private static final long DOUBLING_CHUNK_COUNT = 100;

  private final Profile profile;
  private final Target target;
  private final SizeLimits limits;
  private final RandomStream random;
  private final SortedMap<String, String> library;
  private final SortedMap<String, List<String>> libraryChoices;
  private Settings settings;
  private long commandBytes;
  private long entryCount;
  private boolean shortened;
  private boolean singleSnapshot;

  SizePlanner(
      ResolvedProfile resolved, Settings settings, SortedMap<String, String> library, long seed) {
    profile = resolved.profile();
    target = resolved.target();
    libraryChoices = resolved.libraryChoices();
    this.settings = settings;
    this.library = new TreeMap<>(library);
    limits = target.getSizeLimits();
    random = new RandomStream(seed, "sizes", 0);
  }

  SizePlan drawPlan() {
    boolean underLoad = false;
    if (random.drawPercent(settings.getLong(TrafficSettings.LARGE_SIZE_PERCENT))) {
      if (random.nextBoolean()) {
        maximizeLibrarySettings();
      }
      scaleQuantity();
      if (!isGiven(EnvironmentSettings.ENCODED_MESSAGES)) {
        settings = settings.withValue(EnvironmentSettings.ENCODED_MESSAGES, true);
      }
    } else if (random.drawPercent(settings.getLong(TrafficSettings.LOAD_PERCENT))
        && isLoadSupported()) {
      underLoad = true;
      prepareLoad();
    }
    fitChunksToValues();
    limitMessageSizes();
    return new SizePlan(
        settings, library, commandBytes, entryCount, underLoad, shortened, singleSnapshot);
  }

  /** Large values fill a snapshot, which would otherwise have thousands of small chunks. */
  private void fitChunksToValues() {
    long chunkBytes =
        Math.min(
            getMaxChunkBytes(), settings.getLong(TrafficSettings.VALUE_BYTES) / CHUNKS_PER_VALUE);
    if (!isGiven(ClusterSettings.SNAPSHOT_CHUNK_BYTES)
        && isGiven(TrafficSettings.VALUE_BYTES)
        && chunkBytes > settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES)) {
      settings = settings.withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, chunkBytes);
    }
  }

  /**
   * No library keeps a leader if single messages occupy a link for longer than heartbeats can wait.
   */
  private void limitMessageSizes() {
    for (Setting<Long> size :
        List.of(ClusterSettings.SNAPSHOT_CHUNK_BYTES, TrafficSettings.VALUE_BYTES)) {
      if (!isGiven(size) && settings.getLong(size) > getMaxMessageBytes()) {
        settings = settings.withValue(size, getMaxMessageBytes());
      }
    }
  }

  /** Returns what the bandwidth that the profile gives transmits in a heartbeat interval. */
  private long getMaxMessageBytes() {
    double bandwidth =
        isGiven(EnvironmentSettings.BANDWIDTH)
            ? settings.getLong(EnvironmentSettings.BANDWIDTH)
            : 0;
    return bandwidth == 0
        ? Long.MAX_VALUE
        : Math.max(
            MIN_CHUNK_BYTES,
            (long)
                (bandwidth
                    * settings.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL)
                    / ValueType.SECOND));
  }

  private long getMaxChunkBytes() {
    return Math.min(limits.maxChunkBytes(), getMaxMessageBytes());
  }

  /**
   * A given value or a reconfiguration could undo the load settings, and an earlier build makes no
   * claim.
   */
  private boolean isLoadSupported() {
    return target.getLoadSettings().entrySet().stream()
            .allMatch(
                needed ->
                    !LibrarySettings.isGiven(profile, needed.getKey())
                        || needed.getValue().equals(library.get(needed.getKey())))
        && !(isGiven(FaultSettings.RECONFIGURATIONS)
            && settings.getLong(FaultSettings.RECONFIGURATIONS) > 0)
        && (isGiven(TrafficSettings.LOAD_PERCENT)
            || (target.getCapabilities().contains(Capability.PROGRESS_UNDER_LOAD)
                && settings.getLong(ClusterSettings.UPGRADE_FROM) == 0));
  }

  /** A low limit of the library would split a large quantity before it reaches most code. */
  private void maximizeLibrarySettings() {
    libraryChoices.forEach(
        (name, values) ->
            values.stream()
                .filter(SizePlanner::isNumber)
                .max(Comparator.comparingLong(Long::parseLong))
                .ifPresent(value -> library.put(name, value)));
  }

  private static boolean isNumber(String value) {
    return value.matches("[0-9]{1,18}");
  }

  private void scaleQuantity() {
    List<Runnable> choices = new ArrayList<>();
    // Large commands fill the chunks of a snapshot.
    boolean chunksFit =
        !isGiven(ClusterSettings.SNAPSHOT_CHUNK_BYTES)
            || settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES) <= getMaxMessageBytes();
    if (limits.maxCommandBytes() > 0 && !isGiven(TrafficSettings.VALUE_BYTES) && chunksFit) {
      choices.add(this::scaleCommands);
      choices.add(this::scaleCommands);
    }
    if (limits.maxEntryCount() > 0) {
      choices.add(this::multiplyEntries);
    }
    if (limits.maxSnapshotBytes() > 0
        && !isGiven(ClusterSettings.SNAPSHOT_BYTES)
        && !isGiven(ClusterSettings.SNAPSHOT_CHUNK_BYTES)
        && !settings.getValue(ClusterSettings.FULL_SIZE)) {
      choices.add(this::scaleSnapshots);
      choices.add(this::multiplyChunks);
    }
    if (!choices.isEmpty()) {
      random.drawElement(choices).run();
    }
  }

  /** One byte over the limit is included: the library must refuse that command, or handle it. */
  private void scaleCommands() {
    long maximum = limitTransferBytes(Math.min(MAX_COMMAND_BYTES, limits.maxCommandBytes()));
    long batchBytes =
        createDistribution().drawValue(MIN_COMMAND_BYTES, maximum, DOUBLING_COMMAND_BYTES);
    // Several commands reach the boundary of a batch or a segment that one alone would skip.
    entryCount = USUALLY.drawOutcome(random) ? 1 : random.drawBetween(2, 8);
    commandBytes = Math.max(MIN_CHUNK_BYTES, batchBytes / entryCount);
    if (entryCount > 1 && random.nextBoolean()) {
      entryCount++;
    }
    if (batchBytes >= maximum - 1 && SOMETIMES.drawOutcome(random)) {
      // Together they exceed what a message or a file that was sized for one command can hold.
      entryCount = random.drawBetween(2, 3);
      commandBytes = Math.max(MIN_CHUNK_BYTES, maximum * 5 / 4 / entryCount);
    } else if (batchBytes == maximum) {
      entryCount = 1;
      commandBytes = maximum + (RARELY.drawOutcome(random) ? 1 : 0);
    }
    applyLibrarySettings(target.getCommandSettings(commandBytes));
    if (batchBytes > SHORT_RUN_BYTES) {
      shortenRun();
    }
    if (!isGiven(ClusterSettings.SNAPSHOT_CHUNK_BYTES)) {
      long chunkBytes = Math.min(getMaxChunkBytes(), commandBytes / FEW_CHUNK_COUNT);
      if (chunkBytes > settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES)) {
        settings = settings.withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, chunkBytes);
      }
    }
  }

  /** Returns {@code byteCount}, or less if a low bandwidth would split it into too many chunks. */
  private long limitTransferBytes(long byteCount) {
    return Math.min(byteCount, SHORT_RUN_COUNT * Math.min(byteCount, getMaxMessageBytes()));
  }

  private void shortenRun() {
    if (settings.getValue(ClusterSettings.FULL_SIZE)) {
      return;
    }
    shortened = true;
    Settings drawn = settings;
    settings =
        Settings.create(
            setting -> {
              if (isGiven(setting) || setting.equals(FaultSettings.PROCESS_KILL_PERCENT)) {
                return drawn.getValue(setting);
              }
              if (setting.equals(FaultSettings.CRASHES)) {
                return 1L;
              }
              boolean costly = setting.isGeneratorInput() || COST_FACTORS.contains(setting);
              return (costly ? Settings.SIMPLEST : drawn).getValue(setting);
            });
  }

  private void multiplyEntries() {
    long maximum = Math.min(MAX_ENTRY_COUNT, limits.maxEntryCount());
    entryCount = createDistribution().drawValue(MIN_COUNT, maximum, DOUBLING_ENTRY_COUNT);
    if (entryCount > SHORT_RUN_COUNT) {
      shortenRun();
    }
    long recordBytes = settings.getLong(TrafficSettings.VALUE_BYTES) / 2 + RECORD_OVERHEAD_BYTES;
    entryCount = Math.min(entryCount, MAX_SERIES_BYTES / recordBytes);
    LogRetention retention = target.getLogRetention(settings.createNodeSettings(library));
    if (retention != null && retention.segmentBytes() > 0) {
      long entriesPerFile = Math.min(entryCount, retention.segmentBytes() / recordBytes + 1);
      entryCount = Math.min(entryCount, MAX_SERIES_FILE_COUNT * entriesPerFile);
    }
    long interval = settings.getLong(ClusterSettings.SNAPSHOT_INTERVAL);
    if (interval > 0) {
      long snapshotCount =
          MAX_SERIES_SNAPSHOT_BYTES / (settings.getLong(ClusterSettings.SNAPSHOT_BYTES) + 1);
      entryCount = Math.min(entryCount, interval * Math.min(MAX_SERIES_FILE_COUNT, snapshotCount));
    }
  }

  /** The snapshot, or its chunk, gets the drawn size. A third end at or next to a chunk's end. */
  private void scaleSnapshots() {
    long hugeBytes =
        (1L << (USUALLY.drawOutcome(random) ? 31 : 32))
            + random.drawBetween(HUGE_CHUNK_BYTES, 4 * HUGE_CHUNK_BYTES);
    if (random.drawPercent(Distribution.HUGE_SNAPSHOT_PERCENT)
        && hugeBytes <= limits.maxSnapshotBytes()
        && HUGE_CHUNK_BYTES <= getMaxChunkBytes()) {

      scaleSnapshotSize(hugeBytes, HUGE_CHUNK_BYTES);
      return;
    }
    long maximum = limitTransferBytes(Math.min(MAX_SNAPSHOT_BYTES, limits.maxSnapshotBytes()));
    long bytes = createDistribution().drawValue(4096, maximum, DOUBLING_SNAPSHOT_BYTES);
    long chunkCount = random.nextBoolean() ? 1 : random.drawBetween(2, FEW_CHUNK_COUNT);
    long chunkBytes = Math.max(MIN_CHUNK_BYTES, Math.min(getMaxChunkBytes(), bytes / chunkCount));
    long snapshotBytes =
        switch (random.nextInt(3)) {
          case 0 -> bytes;
          case 1 -> bytes + random.nextLong(2 * chunkBytes);
          default -> chunkBytes * Math.max(2, bytes / chunkBytes) + random.drawBetween(-1, 1);
        };
    scaleSnapshotSize(Math.min(maximum, snapshotBytes), chunkBytes);
  }

  private void multiplyChunks() {
    long chunkBytes = random.drawBetween(MIN_CHUNK_BYTES, 4 * MIN_CHUNK_BYTES);
    long maximum = Math.min(getMaxChunkCount(), limits.maxSnapshotBytes() / chunkBytes);
    long chunkCount = createDistribution().drawValue(MIN_COUNT, maximum, DOUBLING_CHUNK_COUNT);
    scaleSnapshotSize(chunkCount * chunkBytes, chunkBytes);
    settings = settings.withValue(ClusterSettings.SNAPSHOT_INTERVAL, getGivenSnapshotInterval());
  }

  private long getMaxChunkCount() {
    return Math.min(MAX_CHUNK_COUNT, limits.maxChunkCount());
  }

  private long getGivenSnapshotInterval() {
    return isGiven(ClusterSettings.SNAPSHOT_INTERVAL)
        ? settings.getLong(ClusterSettings.SNAPSHOT_INTERVAL)
        : 0;
  }

  private void scaleSnapshotSize(long snapshotBytes, long chunkBytes) {
    singleSnapshot =
        snapshotBytes > SHORT_RUN_SNAPSHOT_BYTES || snapshotBytes / chunkBytes > SHORT_RUN_COUNT;
    if (singleSnapshot) {
      shortenRun();
    }
    setSnapshotSize(snapshotBytes, chunkBytes);
  }

  private void setSnapshotSize(long snapshotBytes, long chunkBytes) {
    settings =
        settings
            .withValue(ClusterSettings.SNAPSHOT_BYTES, snapshotBytes)
            .withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, chunkBytes);
  }

  /** A slow transfer takes up to 64 election timeouts, and each chunk a part of a heartbeat. */
  private void prepareLoad() {
    settings = settings.withValue(FaultSettings.RECONFIGURATIONS, 0L);
    applyLibrarySettings(target.getLoadSettings());
    if (isGiven(EnvironmentSettings.BANDWIDTH) || !SOMETIMES.drawOutcome(random)) {
      return;
    }
    long chunkMicros =
        settings.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL) * random.drawBetween(2, 8) / 8;
    if (!isGiven(ClusterSettings.SNAPSHOT_BYTES)
        && !isGiven(ClusterSettings.SNAPSHOT_CHUNK_BYTES)
        && !settings.getValue(ClusterSettings.FULL_SIZE)) {
      long timeoutCount = createDistribution().drawValue(2, 64, 4);
      long chunkCount =
          timeoutCount * settings.getMicros(EnvironmentSettings.ELECTION_TIMEOUT) / chunkMicros;
      setSnapshotSize(Math.min(getMaxChunkCount(), chunkCount) * 1024, 1024);
    }
    long messageBytes =
        Math.max(
            settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES),
            settings.getLong(TrafficSettings.VALUE_BYTES));
    settings =
        settings.withValue(
            EnvironmentSettings.BANDWIDTH, messageBytes * ValueType.SECOND / chunkMicros);
  }

  private void applyLibrarySettings(Map<String, String> required) {
    required.forEach(
        (name, value) -> {
          if (!LibrarySettings.isGiven(profile, name)) {
            library.put(name, value);
          }
        });
  }

  private SizeDistribution createDistribution() {
    Stream<Long> settingValues =
        library.values().stream().filter(SizePlanner::isNumber).map(Long::valueOf);
    return new SizeDistribution(
        random, Stream.concat(target.listSizeBoundaries().stream(), settingValues).toList());
  }

  private boolean isGiven(Setting<?> setting) {
    return profile.choices().containsKey(setting);
  }
}
