package io.crashpoint.target.internal;

import java.util.regex.Pattern;

/** The default of {@link Target#getFileRole}. */
public final class DefaultFileRole {
  private static final int UUID_LENGTH = 36;
  private static final int FIRST_HYPHEN_OFFSET = 8;
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private DefaultFileRole() {}

  /** Uses a loop, because a regular expression over every path took 2% of a campaign's time. */
  public static String computeRole(String path) {
    char[] role = new char[path.length()];
    int length = 0;
    boolean hasHyphen = path.indexOf('-') >= 0;
    boolean isInNumber = false;
    for (int index = 0; index < path.length(); index++) {
      char character = path.charAt(index);
      if (hasHyphen && startsUuid(path, index)) {
        role[length++] = 'I';
        role[length++] = 'D';
        index += UUID_LENGTH - 1;
        isInNumber = false;
      } else if (character < '0' || character > '9') {
        role[length++] = character;
        isInNumber = false;
      } else if (!isInNumber) {
        role[length++] = 'N';
        isInNumber = true;
      }
    }
    return new String(role, 0, length);
  }

  private static boolean startsUuid(String path, int index) {
    return index + UUID_LENGTH <= path.length()
        && path.charAt(index + FIRST_HYPHEN_OFFSET) == '-'
        && UUID.matcher(path).region(index, index + UUID_LENGTH).matches();
  }
}
