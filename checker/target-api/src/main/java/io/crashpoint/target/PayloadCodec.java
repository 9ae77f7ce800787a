package io.crashpoint.target;

/**
 * A library's wire format. Two builds share no classes, so a payload passes between them as bytes.
 */
public interface PayloadCodec {
  /** Returns the bytes of a payload that was given to {@link NodeEnvironment#sendMessage}. */
  byte[] encodePayload(Object payload);

  /** Returns the payload for {@link TargetNode#receiveMessage}; throws if it cannot be decoded. */
  Object decodePayload(byte[] bytes);

  /**
   * Returns a number that is equal for the builds which may run in one group. An upgrade to a build
   * with another number stops all nodes. Change it only where the library documents such an
   * upgrade: a number that is read from the messages would hide an accidental incompatibility.
   */
  default int getCompatibilityVersion() {
    return 0;
  }
}
