package io.crashpoint.campaign.finding;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.triage.finding.Cause;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A signature, split into the names that a refactoring can change and the text that it cannot.
 *
 * @param template the signature with a placeholder for each name
 * @param methods each as "Class.method"
 * @param causalCall the storage call that is not synced or that opens a crash window, as "write";
 *     empty for any other cause. Its file has the first of {@code fileRoles}
 */
record ParsedSignature(
    String template,
    List<String> fileRoles,
    List<String> methods,
    List<String> exceptions,
    String causalCall) {
  private static final String CALL_NAMES =
      Arrays.stream(CallKind.values()).map(ValueType::formatName).collect(Collectors.joining("|"));
  private static final Pattern CAUSAL_CALL =
      Pattern.compile(
          "(?:%s|%s after )(%s) of \\S"
              .formatted(Cause.MISSING_SYNC_PREFIX, Cause.CRASH_WINDOW, CALL_NAMES));
  private static final Pattern FILE_ROLE =
      Pattern.compile("(?<=(?:" + CALL_NAMES + ") of |error on |recovery on )\\S+?(?=[:,]?( |$))");
  private static final Pattern METHOD = Pattern.compile("(?<= in | and )[\\w$]+\\.[\\w$<>]+");
  private static final Pattern EXCEPTION =
      Pattern.compile("\\b(\\w+(Exception|Error)\\b|[A-Z][\\w$]*(?= in \\*))");

  static ParsedSignature parseSignature(String signature) {
    String plain = Signatures.removeEarlierBuildSuffix(signature);
    String withoutRoles = FILE_ROLE.matcher(plain).replaceAll("*");
    String withoutMethods = METHOD.matcher(withoutRoles).replaceAll("*");
    Matcher call = CAUSAL_CALL.matcher(plain);
    return new ParsedSignature(
        EXCEPTION.matcher(withoutMethods).replaceAll("*"),
        listMatches(FILE_ROLE, plain),
        listMatches(METHOD, withoutRoles),
        listMatches(EXCEPTION, withoutMethods),
        call.lookingAt() ? call.group(1) : "");
  }

  /** Parses the rule and the exception that follow the call of a crash window, if any. */
  static ParsedSignature parseSymptom(String signature) {
    int index = signature.indexOf(": ");
    return parseSignature(index < 0 ? "" : signature.substring(index + 2));
  }

  /** Returns the first name of an exception class in {@code message}, or an empty string. */
  static String findExceptionName(String message) {
    return listMatches(EXCEPTION, message).stream().findFirst().orElse("");
  }

  /** Returns a phrase such as "write of log/N.log"; empty without a {@link #causalCall}. */
  String formatCausalCall() {
    return causalCall.isEmpty() ? "" : causalCall + " of " + fileRoles.get(0);
  }

  /** A sync of a file's data equals a full sync, since either is a valid choice. */
  boolean hasCausalCallOf(ParsedSignature other) {
    return formatCausalCall()
        .replaceFirst("^data-", "")
        .equals(other.formatCausalCall().replaceFirst("^data-", ""));
  }

  private static List<String> listMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group).toList();
  }
}
