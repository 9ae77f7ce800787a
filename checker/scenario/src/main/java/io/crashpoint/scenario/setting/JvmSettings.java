package io.crashpoint.scenario.setting;

import static io.crashpoint.scenario.setting.ValueType.BOOLEAN;

/** The settings of the JVM that each node runs in. */
public final class JvmSettings {
  static final SettingGroup GROUP = new SettingGroup(FaultSettings.GROUP.listSettings());

  /** Runs without assertions show what production does; see journal/assertions.md. */
  public static final Setting<Boolean> ASSERTIONS =
      GROUP.declareSetting(
          "jvm.assertions",
          BOOLEAN,
          "true | true true true false",
          "Executes the `assert` statements of the library, the adapter and the workload. One that fails stops its node.");

  public static final Setting<Boolean> SALTED_RECOVERY =
      GROUP.declareSetting(
          "jvm.salted_recovery",
          BOOLEAN,
          "false",
          "At the end, recovers each disk with other identity hash codes and hash orders. One generated run in 200 defaults to true.");

  private JvmSettings() {}
}
