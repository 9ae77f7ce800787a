package io.crashpoint.explorer.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureTextComparisonTest {
  @Test
  void reportsRunsThatDifferOnlyInAFailureText() {
    assertThat(compareReasons("request 17 of Node@1b6d3586", "request 18 of Node@1b6d3586"))
        .contains("request 17", "request 18");
  }

  @ParameterizedTest
  @CsvSource({
    "[B@1b6d3586 is closed, [B@4554617 is closed",
    "Node$$Lambda$14/0x0000000800c03000@5a07e868, Node$$Lambda$97/0x0000000800c9a220@76ed5528",
    "Node$$Lambda/0x00007f1c@5a07e868, Node$$Lambda/0x00007f2d@76ed5528",
    "jdk.proxy2.$Proxy8@5a07e868, jdk.proxy3.$Proxy11@76ed5528"
  })
  void ignoresIdentifiersThatTheJvmAssigns(String firstReason, String secondReason) {
    assertThat(compareReasons(firstReason, secondReason)).isNull();
  }

  private static @Nullable String compareReasons(String firstReason, String secondReason) {
    return TargetVerifier.findDifference(
        "1", createEvents(firstReason), createEvents(secondReason));
  }

  private static List<RecordedRun.NodeEvent> createEvents(String reason) {
    return List.of(
        new RecordedRun.NodeEvent(0, new Event.Failed(Event.FailureKind.HUNG, reason, false)));
  }
}
