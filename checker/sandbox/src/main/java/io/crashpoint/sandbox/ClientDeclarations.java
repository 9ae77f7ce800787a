package io.crashpoint.sandbox;

import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Refuses the declarations of a target with clients that the checker could not verify. */
final class ClientDeclarations {
  /** The capabilities whose steps and checks need no log index. */
  private static final Set<Capability> INDEX_FREE_CAPABILITIES =
      EnumSet.of(
          Capability.CLIENT_VOTER_CHANGES,
          Capability.REJOIN_AFTER_REMOVAL,
          Capability.LEADERSHIP_TRANSFER,
          Capability.CLEAN_STOP,
          Capability.STOP_CLOSES_FILES,
          Capability.STOP_ENDS_WORK,
          Capability.SMALL_GROUPS,
          Capability.SINGLE_VOTER,
          Capability.IO_ERROR_HANDLING,
          Capability.PROGRESS_AFTER_IO_ERROR,
          Capability.LOST_DISK_RECOVERY,
          Capability.DURABLE_FORMAT,
          Capability.FOREIGN_FILES,
          Capability.SHORT_READS,
          Capability.WALL_CLOCK_JUMPS,
          Capability.ANY_CLOCK_ORIGIN);

  private ClientDeclarations() {}

  /** Throws {@link IllegalArgumentException} if {@code target} declares too much or too little. */
  static void checkDeclarations(String name, Target target) {
    if (target.hasClients() && !target.usesSockets()) {
      throw new IllegalArgumentException(
          "target '%s' has clients, so its interception.properties must say threads=simulated and sockets=simulated"
              .formatted(name));
    }
    if (target.getProtocolProfile().claimLevel() != ClaimLevel.CLIENTS) {
      return;
    }
    if (!target.hasClients()) {
      throw new IllegalArgumentException(
          "target '%s' declares the claim level CLIENTS, but has no clients; implement ServerTarget"
              .formatted(name));
    }
    List<Capability> unverifiable =
        target.getCapabilities().stream()
            .filter(capability -> !INDEX_FREE_CAPABILITIES.contains(capability))
            .sorted()
            .toList();
    if (!unverifiable.isEmpty()) {
      throw new IllegalArgumentException(
          "target '%s' declares %s, which the claim level CLIENTS cannot check; it may declare %s"
              .formatted(name, unverifiable, INDEX_FREE_CAPABILITIES));
    }
  }
}
