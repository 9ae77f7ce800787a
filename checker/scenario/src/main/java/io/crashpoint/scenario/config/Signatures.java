package io.crashpoint.scenario.config;

import io.crashpoint.trace.Digests;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The canonical form of a finding's signature, and its id. Node names are removed here and not from
 * file roles, because stored fault addresses contain the roles.
 */
public final class Signatures {
  /** The findings of release 0.1.0 have 6 digits, and those of 0.2.0 have 12. */
  public static final int ID_DIGIT_COUNT = 10;

  /** Ends the signature of a violation whose cause may lie in an earlier build. */
  public static final String EARLIER_BUILD_SUFFIX = ", with an earlier build";

  private static final String NODE_PLACEHOLDER = "NODE";

  /** The names end before N, which stands for a number in a role. */
  private static final String NODE_NAMES = "ABCDEFGHIJKLM";

  /** Matches the names in "node-A", "nodeA" and "node_a", but not the word "a". */
  private static final Pattern NODE_NAME =
      Pattern.compile("(?<![A-Z])[A-M](?![A-Za-z])|(?<=[-_./])[a-m](?![A-Za-z])|^[a-m](?=[-_./])");

  /** The positions of a signature at which a file role can be. */
  private static final Pattern ROLE = Pattern.compile("(?<= of | on | open: )\\S+");

  private Signatures() {}

  /** Replaces each node name in the file role {@code role} with a placeholder. */
  public static String normalizeRole(String role) {
    return NODE_NAME.matcher(role).replaceAll(NODE_PLACEHOLDER);
  }

  /** Applies {@link #normalizeRole} to each file role in {@code signature}. */
  public static String normalizeSignature(String signature) {
    return ROLE.matcher(signature)
        .replaceAll(role -> Matcher.quoteReplacement(normalizeRole(role.group())));
  }

  public static String removeEarlierBuildSuffix(String signature) {
    return signature.endsWith(EARLIER_BUILD_SUFFIX)
        ? signature.substring(0, signature.length() - EARLIER_BUILD_SUFFIX.length())
        : signature;
  }

  /** Returns the id of the finding with {@code signature}: its first word, and its hash. */
  public static String computeId(String signature) {
    long hash = signature.chars().asLongStream().reduce(0, Digests::combine);
    return signature.split("[ :]", 2)[0]
        + "-"
        + HexFormat.of().toHexDigits(hash).substring(0, ID_DIGIT_COUNT);
  }

  /** Returns the signatures that release 0.4.0 gave this finding on the different nodes. */
  static Stream<String> streamNodeSignatures(String signature) {
    return signature.contains(NODE_PLACEHOLDER)
        ? NODE_NAMES
            .chars()
            .flatMap(name -> IntStream.of(name, Character.toLowerCase(name)))
            .mapToObj(name -> signature.replace(NODE_PLACEHOLDER, Character.toString(name)))
        : Stream.empty();
  }
}
