package io.crashpoint.target;

/**
 * A library's wire format. Two builds share no classes, so a payload passes between them as bytes.
 */
public interface PayloadCodec {
  /** Returns the bytes of a payload that was given to {@link NodeEnvironment#sendMessage}. */
  byte[] encodePayload(Object payload);

  /** Returns the payload for {@link TargetNode#receiveMessage}; throws if it cannot be decoded. */
  Object decodePayload(byte[] bytes);
}
