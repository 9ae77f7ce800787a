package io.crashpoint.launcher;

/** {@link System#out} hides its write errors from the writers that wrap it. */
public final class StandardOutput {
  private static final int ERROR_STATUS = 3;

  private StandardOutput() {}

  /** Returns {@code status}, or that of an error if the command's result was not written whole. */
  public static int checkWrites(int status) {
    if (!System.out.checkError()) {
      return status;
    }
    System.err.println("error: cannot write to standard output");
    return ERROR_STATUS;
  }
}
