package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Message;
import org.junit.jupiter.api.Test;

class RejectionThrottleTest {
  private static final Message REJECTION = createResponse(7, false);

  private final RejectionThrottle throttle = new RejectionThrottle(1_200);

  @Test
  void keepsOneRepeatedRejectionInTransit() {
    repeatWithoutDelay(REJECTION);

    assertThat(throttle.computeDelayMicros(REJECTION, 12_000)).isEqualTo(100);
    assertThat(throttle.computeDelayMicros(REJECTION, 12_099)).isEqualTo(RejectionThrottle.DROPPED);
    assertThat(throttle.computeDelayMicros(REJECTION, 12_100)).isEqualTo(100);
  }

  @Test
  void endsAtAnotherResponse() {
    repeatWithoutDelay(REJECTION);

    assertThat(throttle.computeDelayMicros(createResponse(6, false), 12_000)).isZero();
    assertThat(throttle.computeDelayMicros(REJECTION, 12_001)).isZero();
  }

  @Test
  void neverDelaysAnAcknowledgement() {
    repeatWithoutDelay(createResponse(7, true));

    assertThat(throttle.computeDelayMicros(createResponse(7, true), 12_000)).isZero();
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
