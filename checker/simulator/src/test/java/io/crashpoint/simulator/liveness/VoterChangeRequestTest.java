package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import org.junit.jupiter.api.Test;

class VoterChangeRequestTest {
  private static final Configuration INITIAL = new Configuration(0b00111, 0, 0);

  private final VoterChangeRequest request = new VoterChangeRequest(0b11100, 100);

  @Test
  void refusedChangeIsRequestedOneVoterAtATime() {
    assertThat(request.selectVoters(INITIAL, 0)).isEqualTo(0b11100);
    assertThat(request.selectVoters(INITIAL, 99)).isEqualTo(0b11100);

    assertThat(request.selectVoters(INITIAL, 100)).isEqualTo(0b01111);
    assertThat(request.selectVoters(new Configuration(0b01111, 0, 0), 101)).isEqualTo(0b11111);
    assertThat(request.selectVoters(new Configuration(0b11111, 0, 0), 102)).isEqualTo(0b11110);
  }

  @Test
  void changeThatTheLeaderBeganIsNotSplit() {
    request.selectVoters(INITIAL, 0);
    request.recordContact(3);

    assertThat(request.selectVoters(INITIAL, 100)).isEqualTo(0b11100);
  }
}
