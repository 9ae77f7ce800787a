package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.Target;
import java.util.Map;

/** The Raft target without the types of its settings. */
public final class UntypedTarget extends ForwardingTarget {
  public UntypedTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of();
  }
}
