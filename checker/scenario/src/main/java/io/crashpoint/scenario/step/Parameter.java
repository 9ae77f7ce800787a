package io.crashpoint.scenario.step;

import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.target.StateMachineCall;
import java.time.Duration;

/** A parameter of a step or of an addressed fault, as a configuration file spells it. */
public record Parameter<T>(String key, ValueType<T> type, T defaultValue) {
  public static final Parameter<Nodes> NODES = new Parameter<>("nodes", ValueType.NODES, Nodes.ALL);
  public static final Parameter<Nodes> FROM = new Parameter<>("from", ValueType.NODES, Nodes.ALL);
  public static final Parameter<Nodes> TO = new Parameter<>("to", ValueType.NODES, Nodes.ALL);
  public static final Parameter<Nodes> PEERS =
      new Parameter<>("peers", ValueType.NODES, Nodes.NONE);
  public static final Parameter<Long> COUNT =
      new Parameter<>("count", ValueType.createInteger(0, 10_000_000), 1L);
  public static final Parameter<Long> BYTES =
      new Parameter<>("bytes", ValueType.createSize(64, 1 << 28), 1L << 20);
  public static final Parameter<Nodes> VOTERS =
      new Parameter<>("voters", ValueType.NODES, Nodes.NONE);
  public static final Parameter<Nodes> LEARNERS =
      new Parameter<>("learners", ValueType.NODES, Nodes.NONE);
  public static final Parameter<Long> SKIP_COUNT =
      new Parameter<>("skip_count", ValueType.createInteger(0, 10_000_000), 0L);
  public static final Parameter<Duration> DELAY =
      new Parameter<>("delay", ValueType.DURATION, Duration.ofMillis(20));
  public static final Parameter<Duration> DURATION =
      new Parameter<>("duration", ValueType.DURATION, Duration.ofMillis(100));
  public static final Parameter<Duration> TIMEOUT =
      new Parameter<>("timeout", ValueType.DURATION, Duration.ofSeconds(10));
  public static final Parameter<Trigger> EVENT =
      new Parameter<>("event", ValueType.createEnum(Trigger.values()), Trigger.STORAGE_CALL);
  public static final Parameter<Boolean> WAIT = new Parameter<>("wait", ValueType.BOOLEAN, true);
  public static final Parameter<ChangeStage> UNTIL =
      new Parameter<>("until", ValueType.createEnum(ChangeStage.values()), ChangeStage.COMMITTED);
  public static final Parameter<Long> EXECUTOR =
      new Parameter<>("executor", ValueType.createInteger(0, 100), 0L);
  public static final Parameter<FaultKind> KIND =
      new Parameter<>("kind", ValueType.createEnum(FaultKind.values()), FaultKind.POWER_LOSS);
  public static final Parameter<Loss> LOSS = new Parameter<>("loss", ValueType.LOSS, Loss.ALL);
  public static final Parameter<Duration> DOWNTIME =
      new Parameter<>("downtime", ValueType.DURATION, FaultEffect.DEFAULT_DOWNTIME);
  public static final Parameter<PhaseFilter> PHASE =
      new Parameter<>("phase", ValueType.createEnum(PhaseFilter.values()), PhaseFilter.ANY);
  public static final Parameter<Long> AT_CALL =
      new Parameter<>("at_call", ValueType.createInteger(0, 1_000_000_000), 0L);
  public static final Parameter<Long> AFTER_EVENTS =
      new Parameter<>("after_events", ValueType.createInteger(0, 1_000_000_000), 0L);
  public static final Parameter<Long> AFTER_BYTES =
      new Parameter<>("after_bytes", ValueType.createSize(0, 1L << 40), 0L);
  public static final Parameter<Boolean> READS = new Parameter<>("reads", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> SNAPSHOTS =
      new Parameter<>("snapshots", ValueType.BOOLEAN, false);
  public static final Parameter<StateMachineCall> CALL =
      new Parameter<>(
          "call", ValueType.createEnum(StateMachineCall.values()), StateMachineCall.APPLY);
  public static final Parameter<Duration> LINGER =
      new Parameter<>("linger", ValueType.DURATION, Duration.ZERO);
  public static final Parameter<Boolean> OLDER_COPY =
      new Parameter<>("older_copy", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> OPTIONAL =
      new Parameter<>("optional", ValueType.BOOLEAN, false);

  public static final Parameter<Nodes> WITHOUT =
      new Parameter<>("without", ValueType.NODES, Nodes.NONE);
  public static final Parameter<String> SETTING =
      new Parameter<>("setting", new ValueType.Text<>("the name of a setting", text -> text), "");
  public static final Parameter<String> VALUE =
      new Parameter<>("value", new ValueType.Text<>("a value of that setting", text -> text), "");
  public static final Parameter<Boolean> BACKWARD =
      new Parameter<>("backward", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> ADD_VOTER =
      new Parameter<>("add_voter", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> HEAL = new Parameter<>("heal", ValueType.BOOLEAN, true);
  public static final Parameter<Boolean> COMPACT =
      new Parameter<>("compact", ValueType.BOOLEAN, true);
  public static final Parameter<Nodes> SURVIVORS =
      new Parameter<>("survivors", ValueType.NODES, Nodes.NONE);
  public static final Parameter<Boolean> IN_PLACE =
      new Parameter<>("in_place", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> MIXED = new Parameter<>("mixed", ValueType.BOOLEAN, false);
  public static final Parameter<Boolean> TRUNCATED =
      new Parameter<>("truncated", ValueType.BOOLEAN, false);
  public static final Parameter<Groups> GROUPS =
      new Parameter<>("groups", Groups.TYPE, Groups.FIRST);

  /** Group 0 always exists. */
  public static final Parameter<Long> GROUP =
      new Parameter<>("group", ValueType.createInteger(1, Groups.MAX_GROUP_COUNT - 1), 1L);

  public static final Parameter<Long> FREE_BYTES =
      new Parameter<>("free_bytes", ValueType.createSize(0, 1L << 40), 0L);
  public static final Parameter<Long> FREE_COUNT =
      new Parameter<>("free_count", ValueType.createInteger(0, 1_000_000), 0L);
  public static final Parameter<Long> WITHIN_CALLS =
      new Parameter<>("within_calls", ValueType.createInteger(1, 1_000_000_000), 100L);

  /** Returns the YAML form of {@code value}. */
  public String formatValue(T value) {
    String text = type.format(value);
    if (text.contains(":")) {
      return '"' + text + '"';
    }
    return text.contains(",") ? "[" + text.replace(",", ", ") + "]" : text;
  }
}
