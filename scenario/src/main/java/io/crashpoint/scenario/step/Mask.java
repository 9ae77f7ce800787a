package io.crashpoint.scenario.step;

import io.crashpoint.trace.Digests;
import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * Takes one known bug out of a run's way: it cancels the fault at one storage call, or makes the
 * failures at one site legal, so that the node restarts as after a kill.
 */
public record Mask(Kind kind, long hash) {
  /** What {@code hash} identifies. */
  public enum Kind {
    SKIP_FAULT,
    ALLOW_FAILURE
  }

  public static Mask createSkippedFault(CallAddress address) {
    return new Mask(
        Kind.SKIP_FAULT,
        LongStream.of(
                address.node(),
                address.incarnation(),
                address.phase().ordinal(),
                CallAddress.hashRole(address.role()),
                address.call().ordinal(),
                address.occurrence())
            .reduce(0, Digests::combine));
  }

  /** {@code failureSite} names an exception and the method that threw it. */
  public static Mask createAllowedFailure(String failureSite) {
    return new Mask(
        Kind.ALLOW_FAILURE, failureSite.chars().asLongStream().reduce(0, Digests::combine));
  }

  /** Parses the result of {@link #toString}; throws {@link IllegalArgumentException} otherwise. */
  public static Mask parse(String text) {
    for (Kind kind : Kind.values()) {
      String prefix = ValueType.formatName(kind) + "-";
      if (text.matches("(?i)" + prefix + "[0-9a-f]{16}")) {
        return new Mask(kind, HexFormat.fromHexDigitsToLong(text.substring(prefix.length())));
      }
    }
    throw new IllegalArgumentException(
        "expected skip-fault- or allow-failure- and 16 hexadecimal digits, but found '"
            + text
            + "'");
  }

  @Override
  public String toString() {
    return ValueType.formatName(kind) + "-" + HexFormat.of().toHexDigits(hash);
  }
}
