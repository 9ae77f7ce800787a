package io.crashpoint.rocksdb.engine;

/** The caller needs something that is not emulated, so its run cannot be judged. */
public final class UnsupportedFeatureException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnsupportedFeatureException(String feature) {
    super("the emulation of RocksDB does not support " + feature);
  }
}
