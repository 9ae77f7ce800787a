package io.crashpoint.simulator.run;

import io.crashpoint.scenario.setting.Settings;

/**
 * A replica that a host may have on its disk.
 *
 * @param origin the generation and the initial voters of its group
 * @param workloadName differs from that of every other replica that the node has had
 */
public record ExpectedReplica(
    int groupNumber, Settings.Restore origin, Presence presence, String workloadName) {
  /** The operator's latest request for a replica, and whether the host has completed it. */
  public enum Presence {
    /** The host must not open it. */
    ABSENT,
    /** The host may open it, and it must keep the promises that it has made. */
    CREATING,
    /** The host must open it at each start. */
    PRESENT,
    /** The host may open it, in any state. Nothing that it sends reaches a judged replica. */
    DELETING
  }
}
