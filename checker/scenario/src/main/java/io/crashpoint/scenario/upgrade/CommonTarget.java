package io.crashpoint.scenario.upgrade;

import io.crashpoint.target.Capability;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The build under test, with only the claims that an earlier build makes too. */
public final class CommonTarget extends ForwardingTarget {
  private final Target earlier;

  public CommonTarget(Target target, Target earlier) {
    super(target);
    this.earlier = earlier;
  }

  @Override
  public Set<Capability> getCapabilities() {
    return super.getCapabilities().stream()
        .filter(earlier.getCapabilities()::contains)
        .collect(Collectors.toCollection(() -> EnumSet.noneOf(Capability.class)));
  }

  @Override
  public List<String> getDiskModels() {
    return super.getDiskModels().stream().filter(earlier.getDiskModels()::contains).toList();
  }

  @Override
  public Set<String> getChangeableSettings() {
    return super.getChangeableSettings().stream()
        .filter(earlier.getChangeableSettings()::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public @Nullable PayloadCodec getPayloadCodec() {
    return earlier.getPayloadCodec() == null ? null : super.getPayloadCodec();
  }
}
