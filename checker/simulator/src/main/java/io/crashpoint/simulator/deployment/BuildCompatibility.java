package io.crashpoint.simulator.deployment;

import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.Target;

/** Decides whether two builds of a library may run in one group. */
public final class BuildCompatibility {
  private BuildCompatibility() {}

  /** Returns whether the builds are the same, or have wire formats of one compatibility version. */
  public static boolean canExchangeMessages(Target firstBuild, Target secondBuild) {
    if (firstBuild == secondBuild) {
      return true;
    }
    PayloadCodec firstCodec = firstBuild.getPayloadCodec();
    PayloadCodec secondCodec = secondBuild.getPayloadCodec();
    return firstCodec != null
        && secondCodec != null
        && firstCodec.getCompatibilityVersion() == secondCodec.getCompatibilityVersion();
  }
}
