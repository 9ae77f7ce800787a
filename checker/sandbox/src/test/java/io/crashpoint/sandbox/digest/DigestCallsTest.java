package io.crashpoint.sandbox.digest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DigestCallsTest {
  private static final int BLOCK_BYTES = CachingMd5.BLOCK_BYTES;

  private final Random random = new Random(1);

  private byte[] createInput(int byteCount) {
    byte[] input = new byte[byteCount];
    random.nextBytes(input);
    return input;
  }

  private static byte[] computeJdkDigest(byte[] input) throws NoSuchAlgorithmException {
    return MessageDigest.getInstance("MD5").digest(input);
  }

  @Test
  void anyDivisionOfTheInputGivesTheJdksDigest() throws Exception {
    MessageDigest digest = DigestCalls.getInstance("MD5");
    for (int byteCount : new int[] {0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, 3 * BLOCK_BYTES + 5}) {
      byte[] input = createInput(byteCount);
      ByteBuffer direct = ByteBuffer.allocateDirect(byteCount).put(input);
      for (int repetition = 0; repetition < 10; repetition++) {
        for (int offset = 0; offset < byteCount; ) {
          int length = Math.min(byteCount - offset, 1 + random.nextInt(1 << random.nextInt(20)));
          if (length == 1) {
            digest.update(input[offset]);
          } else if (random.nextBoolean()) {
            digest.update(input, offset, length);
          } else {
            digest.update(direct.slice(offset, length));
          }
          offset += length;
        }

        assertThat(digest.digest()).isEqualTo(computeJdkDigest(input));
      }
    }
  }

  @Test
  void providerHasTheOtherAlgorithmsOfTheJdk() throws Exception {
    MessageDigest digest =
        MessageDigest.getInstance("SHA-256", DigestCalls.getInstance("MD5").getProvider());

    assertThat(digest.digest()).isEqualTo(MessageDigest.getInstance("SHA-256").digest());
  }

  @Test
  void changeOfOneBitInAnyBlockMissesTheCache() throws Exception {
    byte[] input = createInput(3 * BLOCK_BYTES);
    DigestCalls.getInstance("MD5").digest(input);
    for (int index = 0; index < input.length; index += BLOCK_BYTES / 2 - 1) {
      input[index] ^= 1;

      assertThat(DigestCalls.getInstance("MD5").digest(input)).isEqualTo(computeJdkDigest(input));
    }
  }

  @Test
  void copyContinuesIndependently() throws Exception {
    byte[] input = createInput(BLOCK_BYTES + 10);
    MessageDigest original = DigestCalls.getInstance("MD5");
    original.update(input, 0, BLOCK_BYTES + 5);
    MessageDigest copy = (MessageDigest) original.clone();
    original.reset();
    original.update(new byte[20]);
    copy.update(input, BLOCK_BYTES + 5, 5);

    assertThat(copy.digest()).isEqualTo(computeJdkDigest(input));
    assertThat(original.digest()).isEqualTo(computeJdkDigest(new byte[20]));
  }

  @Test
  void describesItselfAndRefusesAShortOutputAsTheJdksDoes() throws Exception {
    MessageDigest digest = DigestCalls.getInstance("md5");
    byte[] output = new byte[16];

    assertThat(digest.toString()).isEqualTo(MessageDigest.getInstance("md5").toString());
    assertThat(digest.getDigestLength()).isEqualTo(16);
    digest.update((byte) 1);
    assertThatThrownBy(() -> digest.digest(output, 0, 15)).isInstanceOf(DigestException.class);
    assertThat(digest.digest(output, 0, 16)).isEqualTo(16);
    assertThat(output).isEqualTo(computeJdkDigest(new byte[] {1}));
  }
}
