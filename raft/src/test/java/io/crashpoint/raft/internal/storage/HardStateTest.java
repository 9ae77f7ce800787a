package io.crashpoint.raft.internal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.StorageStamp;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HardStateTest {
  private static final HardState STATE =
      new HardState(
          new UUID(-1, 2),
          1,
          NodeSet.of(0, 1, 2),
          7,
          2,
          40,
          new StorageStamp(-3, 4, 9, true),
          new TreeMap<>(Map.of(0, new StorageStamp(5, 1, 2, false))));

  @Test
  void decodesWhatWasEncoded() {
    assertThat(HardState.decodeState(STATE.encodeState().array())).isEqualTo(STATE);
  }

  @Test
  void everyDamagedByteAndEveryTruncationIsDetected() {
    byte[] original = STATE.encodeState().array();
    for (int offset = 0; offset < original.length; offset++) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 1;
      for (byte[] content : List.of(damaged, Arrays.copyOf(original, offset))) {
        assertThatThrownBy(() -> HardState.decodeState(content))
            .isInstanceOfAny(IllegalArgumentException.class, BufferUnderflowException.class);
      }
    }
  }
}
