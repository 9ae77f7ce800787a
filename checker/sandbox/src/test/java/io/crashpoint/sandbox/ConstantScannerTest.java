package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;

class ConstantScannerTest {
  static final class Library {
    static long computeSize(int size, long offset) {
      long bounded = size > 1_234_567 || offset < 77_777_777_777L ? Math.min(size, 333) : 4096;
      return bounded * 31_313 + size % 99 + new byte[555].length;
    }
  }

  @Test
  void findsBoundsAndRoundNumbersButNoMultiplier() throws IOException {
    ConstantScanner scanner = new ConstantScanner();
    scanner.scanClass(new ClassReader(Library.class.getName()));

    assertThat(scanner.listConstants())
        .containsExactly(99L, 333L, 555L, 4096L, 1_234_567L, 77_777_777_777L);
  }
}
