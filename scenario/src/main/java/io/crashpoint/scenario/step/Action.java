package io.crashpoint.scenario.step;

import static io.crashpoint.scenario.step.Parameter.AT_CALL;
import static io.crashpoint.scenario.step.Parameter.COUNT;
import static io.crashpoint.scenario.step.Parameter.DOWNTIME;
import static io.crashpoint.scenario.step.Parameter.DURATION;
import static io.crashpoint.scenario.step.Parameter.EXECUTOR;
import static io.crashpoint.scenario.step.Parameter.FROM;
import static io.crashpoint.scenario.step.Parameter.KIND;
import static io.crashpoint.scenario.step.Parameter.LOSS;
import static io.crashpoint.scenario.step.Parameter.NODES;
import static io.crashpoint.scenario.step.Parameter.OLDER_COPY;
import static io.crashpoint.scenario.step.Parameter.PEERS;
import static io.crashpoint.scenario.step.Parameter.PHASE;
import static io.crashpoint.scenario.step.Parameter.TO;
import static io.crashpoint.scenario.step.Parameter.UNTIL;

import java.util.List;
import java.util.Locale;

/** What a step does. A step whose wait times out ends, and the scenario goes on. */
public enum Action {
  WRITE(
      "Clients make `count` operations. With `wait: false` they overlap the following steps.",
      COUNT,
      Parameter.WAIT),
  BURST("Sends `count` writes to each of `nodes` at once, and does not wait.", COUNT, NODES),
  WAIT("Lets `duration` pass.", DURATION),
  CATCH_UP(
      "Waits until those of `nodes` that are members and can reach the leader have applied every saved command.",
      NODES),
  ELECT(
      "Drops the leader's messages and other nodes' vote requests until one of `nodes` leads.",
      NODES),
  TRANSFER("Asks the leader to hand over to the first of `nodes`.", NODES),
  CHANGE_VOTERS("Changes the voters to `to`, and waits `until` that stage.", TO, UNTIL),
  SNAPSHOT("Asks `nodes` for a snapshot.", NODES, Parameter.WAIT),
  ISOLATE("Cuts `nodes` off from all others, in both directions.", NODES),
  BLOCK("Drops messages that go `from` some nodes `to` others.", FROM, TO),
  HEAL("Restores the links of `nodes`, except those to other isolated nodes.", NODES),
  REDELIVER(
      "Delivers the last snapshot transfer and the last `count` other messages to `nodes` again.",
      NODES,
      COUNT),
  PAUSE("Stops `nodes` for `duration`.", NODES, DURATION),
  STALL_DISK(
      "Stops background executor number `executor` of `nodes` (0 for all) for `duration`.",
      NODES,
      DURATION,
      EXECUTOR),
  CRASH(
      "Crashes `nodes` now. With `at_call`, the fault is injected at that storage call of any of them, counted from now in `phase`; `kind` may then be an I/O error, or a `slow-call` that takes `downtime` and pauses `peers` for two thirds of it. Only calls that change the disk count, except for `eio`.",
      NODES,
      KIND,
      LOSS,
      DOWNTIME,
      PEERS,
      AT_CALL,
      PHASE,
      Parameter.OPTIONAL),
  RESTART("Restarts those of `nodes` that are down.", NODES),
  LOSE_DISK(
      "Restarts the first of `nodes` with an empty disk, or with the `older_copy` from its previous start. At most one disk is lost in a run.",
      NODES,
      OLDER_COPY,
      Parameter.OPTIONAL),
  FILL("Adds what is missing for a full-size run: writes, snapshots, an install and a crash."),
  SETTLE("Ends all faults; every member must then catch up. Each scenario ends with this step."),
  ROLL_BACK_DISK(
      "Restarts the first of `nodes` with its disk as of its latest start, once every other node can [detect that](disk-models.md#lost-disks). It counts as the run's lost disk.",
      NODES,
      Parameter.OPTIONAL);

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Parameter> parameters;

  Action(String description, Parameter... parameters) {
    this.description = description;
    this.parameters = List.of(parameters);
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }

  /** Returns the parameters. The first may be written without its key. */
  public List<Parameter> getParameters() {
    return parameters;
  }
}
