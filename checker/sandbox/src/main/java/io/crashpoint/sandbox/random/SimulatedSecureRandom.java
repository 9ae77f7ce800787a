package io.crashpoint.sandbox.random;

import java.security.SecureRandom;

/** Replaces {@link SecureRandom} with the running node's random source. */
public class SimulatedSecureRandom extends SecureRandom {
  private static final long serialVersionUID = 1;

  public SimulatedSecureRandom() {}

  public SimulatedSecureRandom(byte[] seed) {
    super(seed);
  }

  @Override
  public void nextBytes(byte[] bytes) {
    SimulatedRandom.getSource().nextBytes(bytes);
  }

  @Override
  public byte[] generateSeed(int byteCount) {
    byte[] seed = new byte[byteCount];
    nextBytes(seed);
    return seed;
  }
}
