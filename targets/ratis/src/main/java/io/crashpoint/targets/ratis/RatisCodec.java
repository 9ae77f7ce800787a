package io.crashpoint.targets.ratis;

import io.crashpoint.target.PayloadCodec;
import org.apache.ratis.util.IOUtils;

/** Serializes a payload. The serialized form of a generated message holds its wire bytes. */
final class RatisCodec implements PayloadCodec {
  @Override
  public byte[] encodePayload(Object payload) {
    return IOUtils.object2Bytes(payload);
  }

  @Override
  public Object decodePayload(byte[] bytes) {
    return IOUtils.bytes2Object(bytes, Object.class);
  }
}
