package io.crashpoint.scenario.step;

import java.util.Locale;

/** A parameter of a step or of an addressed fault. Its key is its name in lower case. */
public enum Parameter {
  NODES(new ValueType.Nodes(), "all"),
  FROM(new ValueType.Nodes(), "all"),
  TO(new ValueType.Nodes(), "all"),
  PEERS(new ValueType.Nodes(), "none"),
  COUNT(ValueType.createInteger(0, 10_000_000), "1"),
  DURATION(ValueType.DURATION, "100ms"),
  WAIT(ValueType.BOOLEAN, "true"),
  UNTIL(ValueType.createEnum(ChangeStage.values()), "committed"),
  EXECUTOR(ValueType.createInteger(0, 100), "0"),
  KIND(ValueType.createEnum(FaultKind.values()), "power-loss"),
  LOSS(new ValueType.DiskLoss(), "all"),
  DOWNTIME(ValueType.DURATION, "20ms"),
  PHASE(Phase.FILTER_TYPE, "any"),
  AT_CALL(ValueType.createInteger(0, 1_000_000_000), "0"),
  OLDER_COPY(ValueType.BOOLEAN, "false"),
  OPTIONAL(ValueType.BOOLEAN, "false");

  @SuppressWarnings("ImmutableEnumChecker") // Every ValueType is a record of immutable lists.
  private final ValueType type;

  private final long defaultValue;

  Parameter(ValueType type, String defaultText) {
    this.type = type;
    this.defaultValue = type.parse(defaultText);
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public ValueType getType() {
    return type;
  }

  public long getDefaultValue() {
    return defaultValue;
  }
}
