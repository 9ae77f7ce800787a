package io.crashpoint.target;

import java.util.regex.Pattern;

/**
 * How much one kind of file may take on an idle member, once faults have ended. A deleted file
 * counts while it is open.
 *
 * @param paths matches the whole path of each such file, relative to the data directory
 * @param maxCount the number of such files
 * @param maxBytes the sum of their sizes
 */
public record FileLimit(Pattern paths, long maxCount, long maxBytes) {
  /** Creates a limit on the number of files whose path matches the regular expression. */
  public FileLimit(String pathRegex, long maxCount) {
    this(Pattern.compile(pathRegex), maxCount, Long.MAX_VALUE);
  }
}
