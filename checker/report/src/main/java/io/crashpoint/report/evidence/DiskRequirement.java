package io.crashpoint.report.evidence;

import io.crashpoint.disk.CrashRequirement;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.target.DeclaredStore;
import java.util.ArrayList;
import java.util.List;

/**
 * What the crashes of one run require of a disk. It follows from what they lost, not from their
 * kind: a power loss that loses nothing, and ends no connection, requires only a process kill.
 *
 * @param model {@link DiskModel#PROCESS} if no crash lost anything
 * @param declaredStore whether a loss hit the journal of a {@link DeclaredStore}, which says
 *     nothing about a real file system
 * @param halfOpenConnections whether a power loss left connections half-open
 */
public record DiskRequirement(
    DiskModel model, CrashRequirement crash, boolean declaredStore, boolean halfOpenConnections) {
  static final DiskRequirement NONE =
      new DiskRequirement(DiskModel.PROCESS, CrashRequirement.PROCESS_KILL, false, false);

  /** Returns the requirement of a run that also has {@code evidence}. */
  DiskRequirement addFault(FaultEvidence evidence) {
    InjectedFault fault = evidence.fault();
    CrashRequirement added = evidence.classifyLoss();
    boolean halfOpen = halfOpenConnections || fault.halfOpenConnections();
    if (added == CrashRequirement.PROCESS_KILL) {
      return new DiskRequirement(model, crash, declaredStore, halfOpen);
    }
    boolean hasJournal =
        fault.disk().listFiles().stream()
            .anyMatch(file -> file.path().equals(DeclaredStore.FILE_NAME));
    return new DiskRequirement(
        fault.model(),
        added.compareTo(crash) > 0 ? added : crash,
        declaredStore || hasJournal,
        halfOpen);
  }

  /**
   * Names the disk model, and says where such faults happen.
   *
   * @param goals the {@link CoverageGoal#getBit} of each coverage goal that the run reached
   */
  String formatDescription(long goals, Settings settings) {
    List<String> otherFaults = new ArrayList<>();
    boolean shortReads = settings.getValue(EnvironmentSettings.SHORT_READS);
    if (shortReads) {
      otherFaults.add("short reads, as on a network file system");
    }
    if (settings.getValue(EnvironmentSettings.FOREIGN_FILES)) {
      otherFaults.add("foreign files such as lost+found");
    }
    if ((goals & CoverageGoal.DESCRIPTOR_LIMIT.getBit()) != 0) {
      otherFaults.add("a call that fails at the descriptor limit");
    }
    if ((goals & CoverageGoal.FULL_DISK.getBit()) != 0) {
      otherFaults.add("a call that fails on a full disk");
    }
    if ((goals & CoverageGoal.IO_ERROR.getBit()) != 0) {
      otherFaults.add("an I/O error");
    }
    if ((goals & CoverageGoal.LOST_DISK.getBit()) != 0) {
      otherFaults.add("a lost disk");
    }
    if ((goals & CoverageGoal.DISK_ROLLBACK.getBit()) != 0) {
      otherFaults.add("a disk rollback");
    }
    return describeCrashes(shortReads ? "" : ", so it happens on any file system")
        + (otherFaults.isEmpty() ? "" : "; the run also has " + String.join(" and ", otherFaults));
  }

  private String describeCrashes(String scope) {
    String name = ValueType.formatName(model) + ": ";
    if (declaredStore) {
      return name + "a power loss drops store calls that were not flushed";
    }
    boolean tornPage = crash == CrashRequirement.TORN_PAGE;
    return name
        + switch (model) {
          case PROCESS ->
              halfOpenConnections
                  ? "the power loss drops no stored data"
                      + scope
                      + "; unlike a process kill, it leaves connections half-open"
                  : "needs no power loss" + scope;
          case LINUX ->
              tornPage
                  ? "a power loss stores part of a 4 KiB page, which drives allow but which was not measured on ext4 or XFS"
                  : "a power loss on ext4 or XFS can do this";
          case PORTABLE ->
              "a power loss can do this where only a directory sync makes a name durable"
                  + (tornPage ? ", and a 4 KiB page can be stored in part" : "");
          case TORN -> "the power loss may tear sectors or expose garbage";
          case CORRUPT -> "the power loss may damage synced data";
        };
  }
}
