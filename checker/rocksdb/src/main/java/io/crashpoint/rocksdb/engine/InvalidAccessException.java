package io.crashpoint.rocksdb.engine;

/** The real engine would read freed or invalid memory, which no handler can catch. */
public final class InvalidAccessException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidAccessException(String object) {
    super("invalid memory access in RocksDB: use of " + object);
  }
}
