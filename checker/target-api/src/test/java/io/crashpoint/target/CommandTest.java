package io.crashpoint.target;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class CommandTest {
  private final byte[] bytes =
      new Command(7, Command.Operation.COMPARE_AND_SET, "key", new byte[] {1}, new byte[] {2, 3})
          .encode();

  @Test
  void decodesOnlyTheWholeEncoding() {
    assertThat(Command.decode(bytes)).extracting(Command::encode).isEqualTo(bytes);
    for (int length = 0; length < bytes.length; length++) {
      assertThat(Command.decode(Arrays.copyOf(bytes, length))).isNull();
    }
  }

  @Test
  void rejectsAnUnknownOperationAndANegativeLength() {
    for (int offset : new int[] {Long.BYTES, Long.BYTES + 1}) {
      byte[] damaged = bytes.clone();
      damaged[offset] = -1;
      assertThat(Command.decode(damaged)).isNull();
    }
  }
}
