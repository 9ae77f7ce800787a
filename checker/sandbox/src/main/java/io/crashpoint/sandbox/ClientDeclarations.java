package io.crashpoint.sandbox;

import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import java.util.List;

/** Refuses the declarations of a target with clients that the checker could not verify. */
final class ClientDeclarations {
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
            .filter(capability -> !capability.isUsableAt(ClaimLevel.CLIENTS))
            .sorted()
            .toList();
    if (!unverifiable.isEmpty()) {
      throw new IllegalArgumentException(
          "target '%s' declares %s, which the claim level CLIENTS cannot check"
              .formatted(name, unverifiable));
    }
  }
}
