package io.crashpoint.sandbox.digest;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.MessageDigestSpi;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The JDK's MD5, with a cache of its state after each block of the input. A snapshot's writer,
 * sender and receiver all digest the same bytes, and so does each replay of their run.
 *
 * <p>A state is found by a 128-bit hash of every byte before it, which is many times faster than
 * MD5. The result is a function of the input, so all runs share the cache.
 */
final class CachingMd5 extends MessageDigestSpi implements Cloneable {
  static final String ALGORITHM = "MD5";
  static final int BLOCK_BYTES = 128 << 10;

  /** Holds the states of a snapshot of 4 GiB, in about 10 MB. */
  private static final int MAX_STATE_COUNT = 32_768;

  private static final Hasher128 HASHER = Hashing.xxh3_128();
  private static final Prefix EMPTY_PREFIX = new Prefix(0, 0);
  private static final MessageDigest INITIAL_STATE = createJdkDigest();

  @SuppressWarnings("serial")
  private static final Map<Prefix, MessageDigest> STATES =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Prefix, MessageDigest> eldest) {
              return size() > MAX_STATE_COUNT;
            }
          });

  /** The hash of a sequence of whole blocks. */
  private record Prefix(long high, long low) {
    Prefix appendBlock(byte[] block) {
      HashValue128 blockHash = HASHER.hashBytesTo128Bits(block);
      HashValue128 hash =
          HASHER
              .hashStream()
              .putLong(high)
              .putLong(low)
              .putLong(blockHash.getMostSignificantBits())
              .putLong(blockHash.getLeastSignificantBits())
              .get();
      return new Prefix(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
  }

  private Prefix prefix = EMPTY_PREFIX;

  /** The state after {@link #prefix}. It is shared, so only its copies are updated. */
  private MessageDigest state = INITIAL_STATE;

  /** The input after {@link #prefix}. The array grows up to a block. */
  private byte[] pending = new byte[0];

  private int pendingCount;

  private static MessageDigest createJdkDigest() {
    try {
      return MessageDigest.getInstance(ALGORITHM, DigestCalls.JDK_PROVIDER_NAME);
    } catch (GeneralSecurityException exception) {
      throw new LinkageError("the JDK has no " + ALGORITHM, exception);
    }
  }

  @Override
  protected void engineUpdate(byte input) {
    engineUpdate(new byte[] {input}, 0, 1);
  }

  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    engineUpdate(ByteBuffer.wrap(input, offset, length));
  }

  @Override
  protected void engineUpdate(ByteBuffer input) {
    while (input.hasRemaining()) {
      int length = Math.min(input.remaining(), BLOCK_BYTES - pendingCount);
      if (pendingCount + length > pending.length) {
        pending = Arrays.copyOf(pending, Math.min(BLOCK_BYTES, 2 * pendingCount + length));
      }
      input.get(pending, pendingCount, length);
      pendingCount += length;
      if (pendingCount == BLOCK_BYTES) {
        consumeBlock();
      }
    }
  }

  private void consumeBlock() {
    prefix = prefix.appendBlock(pending);
    MessageDigest next = STATES.get(prefix);
    if (next == null) {
      next = digestPending();
      STATES.put(prefix, next);
    }
    state = next;
    pendingCount = 0;
  }

  /** Returns a copy of {@link #state} that has consumed the pending bytes. */
  private MessageDigest digestPending() {
    try {
      MessageDigest copy = (MessageDigest) state.clone();
      copy.update(pending, 0, pendingCount);
      return copy;
    } catch (CloneNotSupportedException exception) {
      throw new LinkageError("cannot copy " + state, exception);
    }
  }

  @Override
  protected byte[] engineDigest() {
    byte[] digest = digestPending().digest();
    engineReset();
    return digest;
  }

  @Override
  protected int engineDigest(byte[] output, int offset, int length) throws DigestException {
    int count = digestPending().digest(output, offset, length);
    engineReset();
    return count;
  }

  @Override
  protected int engineGetDigestLength() {
    return INITIAL_STATE.getDigestLength();
  }

  @Override
  protected void engineReset() {
    prefix = EMPTY_PREFIX;
    state = INITIAL_STATE;
    pendingCount = 0;
  }

  @Override
  public Object clone() throws CloneNotSupportedException {
    CachingMd5 copy = (CachingMd5) super.clone();
    copy.pending = Arrays.copyOf(pending, pendingCount);
    return copy;
  }
}
