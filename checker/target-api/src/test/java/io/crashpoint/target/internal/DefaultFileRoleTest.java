package io.crashpoint.target.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultFileRoleTest {
  @ParameterizedTest
  @CsvSource({
    "log/0017.log, log/N.log",
    "tmp/snapshot-b109c8b7-6471-4c79-a00d-209203d541d8/snapshot.5_49, tmp/snapshot-ID/snapshot.N_N",
    "782236C26-C045-4592-9399-3F89D4047DC9, NID",
    "00000000000000000012-0000000003.checkpoint.part, N-N.checkpoint.part"
  })
  void replacesUuidsAndNumbers(String path, String expectedRole) {
    assertThat(DefaultFileRole.computeRole(path)).isEqualTo(expectedRole);
  }
}
