package io.crashpoint.rocksdb.engine;

import java.io.IOException;

/** A failure with a RocksDB status. Any other {@link IOException} has the status IOError. */
public final class StatusException extends IOException {
  private static final long serialVersionUID = 1;

  /** The values of {@code org.rocksdb.Status.Code}. */
  public enum Code {
    NOT_FOUND(1),
    CORRUPTION(2),
    NOT_SUPPORTED(3),
    INVALID_ARGUMENT(4),
    IO_ERROR(5),
    ABORTED(10),
    BUSY(11);

    private final int value;

    Code(int value) {
      this.value = value;
    }

    public byte getValue() {
      return (byte) value;
    }
  }

  private final Code code;

  public StatusException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public static Code getCode(IOException failure) {
    return failure instanceof StatusException status ? status.code : Code.IO_ERROR;
  }

  /** The JDK reports ENOSPC only through its message. */
  public static boolean isNoSpace(IOException failure) {
    return String.valueOf(failure.getMessage()).contains("No space left on device");
  }
}
