package io.crashpoint.target;

import java.util.regex.Pattern;

/** The default of {@link Target#getFileRole}. */
final class DefaultFileRole {
  private static final int UUID_LENGTH = 36;
  private static final int FIRST_HYPHEN_OFFSET = 8;
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private DefaultFileRole() {}

  /** Uses a loop, because a regular expression over every path took 2% of a campaign's time. */
  static String computeRole(String path) {
    StringBuilder role = new StringBuilder(path.length());
    int index = 0;
    while (index < path.length()) {
      if (startsUuid(path, index)) {
        role.append("ID");
        index += UUID_LENGTH;
      } else if (isDigit(path, index)) {
        role.append('N');
        while (isDigit(path, index) && !startsUuid(path, index)) {
          index++;
        }
      } else {
        role.append(path.charAt(index++));
      }
    }
    return role.toString();
  }

  private static boolean isDigit(String path, int index) {
    return index < path.length() && path.charAt(index) >= '0' && path.charAt(index) <= '9';
  }

  private static boolean startsUuid(String path, int index) {
    return index + UUID_LENGTH <= path.length()
        && path.charAt(index + FIRST_HYPHEN_OFFSET) == '-'
        && UUID.matcher(path).region(index, index + UUID_LENGTH).matches();
  }
}
