package io.crashpoint.scenario.distribution;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How often the generator draws each thing. A plain run uses the defaults in {@link Setting}; this
 * class holds all other frequencies.
 *
 * <p>The numbers are deliberately rough: weights that were fitted to known bugs found other bugs
 * later (journal/combined-features.md).
 */
public final class Distribution {
  /**
   * The choices of a setting for each focused {@link Generator}, and its extreme values in a swarm
   * run. Each listed value is equally likely, and {@code 0*3} lists 0 three times. A quotation mark
   * repeats the cell to its left, and an empty cell leaves the setting as it was drawn.
   */
  private static final String SETTINGS =
      """
      setting                       | RACES                  | MIXED    | LARGE_SIZE | CYCLE | HISTORIES              | extreme
      cluster.voters                | 1 2 3*13 4*2 5*4       | "        | "          | "     | 3 4 5*4                |
      traffic.operations            | 2 6                    | 2*3 6 16 | "          | "     | 2                      |
      traffic.clients               |                        |          |            |       |                        | 16 32
      traffic.read_percent          |                        |          |            |       |                        | 60 90
      traffic.value_bytes           |                        |          |            |       |                        | 1 5000 9000
      traffic.large_size_percent    | 0                      | 0        | 100        | 0     | 0                      |
      traffic.load_percent          | 0                      | 15       | 0          | 0     | 0                      |
      snapshot.bytes                | 1KB 3KB*3 6KB 20KB     | "        | "          | "     | 1KB 3KB*3 6KB 20KB     | 0 100KB
      snapshot.chunk_bytes          | 1KiB*4 4KiB 64KiB      | "        |            | 1KiB  | 1KiB*4 4KiB 64KiB      |
      snapshot.interval             |                        |          |            |       | 0*2 3 7 25             | 1 2 4
      disk.latency                  | 200us*3 1ms*2 2ms 10ms | "        |            |       | 200us*3 1ms*2 2ms 10ms |
      disk.stall_percent            | 0*3 1                  | "        | "          | "     | 0                      | 4 15
      network.loss_percent          | 0*3 2                  | "        | "          | "     | 0*7 2                  |
      network.duplicate_percent     |                        |          |            |       |                        | 15 50
      network.reorder_percent       |                        |          |            |       |                        | 15 50
      clock.skew_percent            | 0*3 5*2 25             | "        | "          | "     | 0*3 5                  |
      faults.crashes                | 0*2 1 2                | 0 1*3 2  | "          | "     | 0*3 1                  | 12 30
      faults.process_kill_percent   |                        |          |            |       |                        | 80
      faults.group_crash_percent    |                        |          |            |       |                        | 60
      faults.recovery_crash_percent |                        |          |            |       |                        | 80
      faults.install_crash_percent  | 0                      | 0        | 0          | 0     | 0                      | 100
      faults.io_errors              | 0                      | 0*2 1 4  | 0*2 1      | "     | 0                      | 8 20
      faults.slow_calls             | 0                      | 0        | 0          | 0     | 0                      | 8 20
      faults.partitions             | 0                      | 0        | 0          | 0     | 0                      | 4
      faults.pauses                 | 0                      | 0        | 0          | 0     | 0                      | 5
      faults.leader_changes         | 0*2 1                  | 0 2 4    | 0*2 1      | "     | 0                      | 3 6
      faults.installs               | 0                      | 0*2 1    | 0          | 0     | 0                      | 3 5
      faults.voter_changes          | 0                      | 0 1 2    | 0*2 1      | "     | 0                      | 3 6
      faults.learner_changes        | 0                      | 0*2 2    | 0          | 0     | 0                      |
      faults.rejoin_percent         | 0                      | 15       | 0          | 0     | 0                      |
      faults.lost_disk_percent      | 0                      | 25       | 0          | 0     | 0                      | 100
      faults.disk_rollback_percent  | 0                      | 40       | 0          | 0     | 0                      | 100
      faults.clean_stops            | 0                      | 0*2 2    | 0          | 0     | 0                      | 2 5
      faults.reconfigurations       | 0                      | 0*2 1    | 0          | 0     | 0                      | 2 4
      faults.resource_limits        | 0                      | 0*2 1    | 0          | 0     | 0                      | 2 4
      faults.state_machine_errors   | 0                      | 0*3 1    | 0          | 0     | 0                      |
      faults.clock_jumps            | 0                      | 0*3 1    | 0          | 0     | 0                      |
      faults.idle_percent           | 0                      | 5        | 0          | 0     | 0                      |
      faults.cycle_percent          | 0                      | 0        | 0          | 100   | 0                      | 50
      faults.majority_percent       | 0                      | 60       | 0          | 0     | 0                      |
      faults.restore_percent        | 0                      | 10       | 10         | 0     | 0                      |
      faults.random_steps           | 0                      | 0        | 0          | 0     | 0                      |
      faults.steady_state_percent   | 10                     | 30       | 10         | 10    | 10                     |
      """;

  /** A generator without a column uses the first. */
  private static final List<Generator> COLUMNS =
      List.of(
          Generator.RACES,
          Generator.MIXED,
          Generator.LARGE_SIZE,
          Generator.CYCLE,
          Generator.HISTORIES);

  private static final Map<Setting<?>, List<List<?>>> CELLS_BY_SETTING = parseTable();

  /** The fault cycles of a run that has any. */
  public static final int CYCLE_COUNT = 3;

  /** A focused run draws its library settings this many more times, for a short retained log. */
  public static final int LIBRARY_REDRAW_COUNT = 2;

  /** A swarm run switches each fault off with one of these probabilities. */
  public static final List<Integer> SWARM_OFF_PERCENTS = List.of(20, 40, 60, 80);

  /** It gives each setting an extreme value with one of these. */
  public static final List<Integer> SWARM_EXTREME_PERCENTS = List.of(5, 10, 15, 25);

  /** The probability of an option within a step template. */
  public enum Chance {
    RARELY(10),
    SOMETIMES(25),
    HALF(50),
    USUALLY(75);

    public final int percent;

    Chance(int percent) {
      this.percent = percent;
    }

    public boolean drawOutcome(RandomStream random) {
      return random.drawPercent(percent);
    }
  }

  /**
   * Each small run multiplies the probabilities below a half by one of these, up to a half, because
   * three rare options would seldom coincide.
   */
  public static final List<Integer> OPTION_FACTORS = List.of(1, 1, 2, 3);

  /** A count is uniform up to one of these. Two small counts are often equal or adjacent. */
  public static final List<Long> SMALL_MAX_COUNTS = List.of(1L, 2L, 3L, 4L);

  /** A run sometimes uses these instead, so that its logs differ by several files or batches. */
  public static final List<Long> LARGE_MAX_COUNTS = List.of(2L, 8L, 40L, 80L);

  /** The writes that queue up on a stalled node. Each exceeds a usual capacity of a small queue. */
  public static final List<Long> BACKLOG_WRITE_COUNTS = List.of(40L, 80L, 160L);

  /** The function of a {@link RacePart}, which determines the meaning of its weight. */
  public enum Role {
    /** A race has one activity, drawn by weight. */
    ACTIVITY,
    /** It leaves the activity running, so each is drawn alone; its weight is a percentage. */
    OVERLAP,
    /** Half of the triggers have one interruption, drawn by weight. */
    INTERRUPTION
  }

  /** The parts of a race. */
  public enum RacePart {
    INSTALL(Role.ACTIVITY, 8, FaultSettings.INSTALLS),
    TRUNCATION(Role.ACTIVITY, 6, FaultSettings.LEADER_CHANGES),
    ELECTION(Role.ACTIVITY, 4, FaultSettings.LEADER_CHANGES),
    VOTER_CHANGE(Role.ACTIVITY, 2, FaultSettings.VOTER_CHANGES),
    JOIN(Role.ACTIVITY, 2, FaultSettings.VOTER_CHANGES),
    SNAPSHOT(Role.ACTIVITY, 2, FaultSettings.RANDOM_STEPS),
    REPLICATION(Role.ACTIVITY, 3, TrafficSettings.WRITES),
    DEPOSITION(Role.ACTIVITY, 3, FaultSettings.LEADER_CHANGES),
    FAILOVER(Role.ACTIVITY, 2, FaultSettings.LEADER_CHANGES),
    BACKLOG(Role.ACTIVITY, 1, FaultSettings.PAUSES),
    HANDOVER(Role.ACTIVITY, 2, FaultSettings.LEADER_CHANGES),
    REPLACEMENT(Role.ACTIVITY, 1, FaultSettings.VOTER_CHANGES),
    RECOVERY(Role.ACTIVITY, 2, FaultSettings.CRASHES),

    STALL(Role.OVERLAP, 25, FaultSettings.PAUSES),
    STATE_MACHINE_ERROR(Role.OVERLAP, 3, FaultSettings.STATE_MACHINE_ERRORS),
    RESOURCE_LIMIT(Role.OVERLAP, 2, FaultSettings.RESOURCE_LIMITS),
    CLOCK_JUMP(Role.OVERLAP, 5, FaultSettings.CLOCK_JUMPS),
    STALLED_SNAPSHOT(Role.OVERLAP, 15, FaultSettings.PAUSES),
    OWN_SNAPSHOT(Role.OVERLAP, 15, FaultSettings.RANDOM_STEPS),
    PEER_SNAPSHOT(Role.OVERLAP, 15, FaultSettings.RANDOM_STEPS),
    LATE_DELIVERY(Role.OVERLAP, 20, EnvironmentSettings.REORDER_PPM),
    REDELIVERY(Role.OVERLAP, 10, EnvironmentSettings.DUPLICATE_PPM),
    WRITES(Role.OVERLAP, 15, TrafficSettings.WRITES),
    READS(Role.OVERLAP, 10, TrafficSettings.READ_PERCENT),
    TRANSFER(Role.OVERLAP, 5, FaultSettings.LEADER_CHANGES),

    CRASH(Role.INTERRUPTION, 8, FaultSettings.CRASHES),
    RESTART_AS_LEADER(Role.INTERRUPTION, 3, FaultSettings.CRASHES),
    NEW_ELECTION(Role.INTERRUPTION, 6, FaultSettings.LEADER_CHANGES),
    SLOW_CALL(Role.INTERRUPTION, 4, FaultSettings.SLOW_CALLS),
    IO_ERROR(Role.INTERRUPTION, 2, FaultSettings.IO_ERRORS),
    PARTITION(Role.INTERRUPTION, 2, FaultSettings.PARTITIONS),
    NEW_VOTER_CHANGE(Role.INTERRUPTION, 1, FaultSettings.VOTER_CHANGES),
    REMOVAL(Role.INTERRUPTION, 1, FaultSettings.VOTER_CHANGES),
    NEW_INSTALL(Role.INTERRUPTION, 4, FaultSettings.INSTALLS),
    LEADER_SNAPSHOT(Role.INTERRUPTION, 1, FaultSettings.RANDOM_STEPS),
    PAUSE(Role.INTERRUPTION, 1, FaultSettings.PAUSES),
    CLEAN_STOP(Role.INTERRUPTION, 2, FaultSettings.CLEAN_STOPS),
    DISK_LOSS(Role.INTERRUPTION, 1, FaultSettings.LOST_DISK_PERCENT),
    DISK_ROLLBACK(Role.INTERRUPTION, 1, FaultSettings.DISK_ROLLBACK_PERCENT);

    public final Role role;
    public final int weight;

    /** A profile forbids the part by giving this setting only the value 0. */
    @SuppressWarnings("ImmutableEnumChecker") // A setting is immutable.
    public final Setting<Long> setting;

    RacePart(Role role, int weight, Setting<Long> setting) {
      this.role = role;
      this.weight = weight;
      this.setting = setting;
    }

    /** Returns whether this activity is that of a spare. */
    public boolean isJoining() {
      return this == JOIN || this == REPLACEMENT;
    }

    /** Returns the part that starts this activity again, without a catch-up before it. */
    public RacePart getRepetition() {
      return this == INSTALL || this == JOIN ? NEW_INSTALL : this;
    }
  }

  /** A run sometimes multiplies a part's weight by this, so that the part also meets itself. */
  public static final int FAVORED_PART_FACTOR = 5;

  /** A history draws one of these as the share of its rounds that reach a quorum. */
  public static final List<Integer> HISTORY_COMMIT_PERCENTS = List.of(15, 35);

  /** It draws one of these for each feature, such as snapshots, as the share of rounds with it. */
  public static final List<Integer> HISTORY_FEATURE_PERCENTS = List.of(0, 15, 50);

  /** The share of large snapshots that exceed 32-bit offsets. Each takes seconds of CPU time. */
  public static final int HUGE_SNAPSHOT_PERCENT = 2;

  private Distribution() {}

  /**
   * Returns the choices of {@code setting} for a focused {@code generator}; empty leaves it as
   * drawn.
   */
  public static List<?> listChoices(Setting<?> setting, Generator generator) {
    return listCell(setting, Math.max(0, COLUMNS.indexOf(generator)));
  }

  /** Returns the extreme values of {@code setting}, which may be none. */
  public static List<?> listExtremes(Setting<?> setting) {
    return listCell(setting, COLUMNS.size());
  }

  private static List<?> listCell(Setting<?> setting, int column) {
    List<List<?>> cells = CELLS_BY_SETTING.get(setting);
    return cells == null ? List.of() : cells.get(column);
  }

  private static Map<Setting<?>, List<List<?>>> parseTable() {
    Map<String, Setting<?>> settingsByKey = new HashMap<>();
    Settings.listSettings().forEach(setting -> settingsByKey.put(setting.getKey(), setting));
    Map<Setting<?>, List<List<?>>> cellsBySetting = new HashMap<>();
    for (String line : SETTINGS.lines().skip(1).toList()) {
      String[] cells = line.split("\\|", -1);
      Setting<?> setting = Objects.requireNonNull(settingsByKey.get(cells[0].strip()), cells[0]);
      List<List<?>> row = new ArrayList<>();
      for (int index = 1; index < cells.length; index++) {
        String cell = cells[index].strip();
        row.add(cell.equals("\"") ? row.get(index - 2) : parseCell(cell, setting));
      }
      cellsBySetting.put(setting, row);
    }
    return cellsBySetting;
  }

  private static <T> List<T> parseCell(String cell, Setting<T> setting) {
    List<T> values = new ArrayList<>();
    for (String term : cell.isEmpty() ? new String[0] : cell.split(" ", -1)) {
      String[] factors = term.split("\\*", -1);
      values.addAll(
          Collections.nCopies(
              factors.length == 1 ? 1 : Integer.parseInt(factors[1]),
              setting.getType().parse(factors[0])));
    }
    return values;
  }
}
