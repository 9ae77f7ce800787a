package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Message;
import org.junit.jupiter.api.Test;

class ResponseThrottleTest {
  private static final Message REJECTION = createResponse(7, false);

  private final ResponseThrottle throttle = new ResponseThrottle(1_200, 300);

  @Test
  void keepsOneRepeatedResponseInTransit() {
    repeatWithoutDelay(REJECTION);

    assertThat(throttle.computeDelayMicros(REJECTION, 12_000)).isEqualTo(100);
    assertThat(throttle.computeDelayMicros(REJECTION, 12_099)).isEqualTo(ResponseThrottle.DROPPED);
    assertThat(throttle.computeDelayMicros(REJECTION, 12_100)).isEqualTo(100);
  }

  @Test
  void endsAtAnotherResponse() {
    repeatWithoutDelay(REJECTION);

    assertThat(throttle.computeDelayMicros(createResponse(6, false), 12_000)).isZero();
    assertThat(throttle.computeDelayMicros(REJECTION, 12_001)).isZero();
  }

  @Test
  void neverDelaysResponsesToHeartbeats() {
    for (long micros = 0; micros < 1_000_000; micros += 300) {
      assertThat(throttle.computeDelayMicros(createResponse(7, true), micros)).isZero();
    }
  }

  private void repeatWithoutDelay(Message message) {
    for (long micros = 0; micros < 12_000; micros += 10) {
      assertThat(throttle.computeDelayMicros(message, micros)).isZero();
    }
  }

  private static Message createResponse(long index, boolean success) {
    return new Message(Message.Kind.APPEND_RESPONSE, 2, index, 0, success);
  }
}
