package io.crashpoint.fleet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.Membership;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeerContactsTest {
  private long clockMillis;

  @Test
  void measuresSilenceOfMajorityWithinOneLeadership() {
    PeerContacts contacts =
        new PeerContacts(
            new Membership(UUID.randomUUID(), 1, 5),
            () -> TimeUnit.MILLISECONDS.toNanos(clockMillis));
    Leadership leadership = new Leadership(1, new CompletableFuture<>());
    assertThat(contacts.measureSilenceMillis(leadership)).isZero();

    contacts.startRequest(0);
    clockMillis = 100;
    assertThat(contacts.measureSilenceMillis(leadership)).isEqualTo(100);

    contacts.startRequest(4);
    contacts.endRequest(4);
    clockMillis = 130;
    assertThat(contacts.measureSilenceMillis(leadership)).isEqualTo(30);
    assertThat(contacts.measureSilenceMillis(new Leadership(1, new CompletableFuture<>())))
        .isZero();
  }

  @Test
  void countsPeerThatSendsBatchesButAnswersNoProbe() {
    PeerContacts contacts =
        new PeerContacts(
            new Membership(UUID.randomUUID(), 0, 3),
            () -> TimeUnit.MILLISECONDS.toNanos(clockMillis));
    Leadership leadership = new Leadership(0, new CompletableFuture<>());
    contacts.measureSilenceMillis(leadership);
    for (int peerId = 1; peerId < 3; peerId++) {
      contacts.startRequest(peerId);
      contacts.recordProbe(peerId);
    }
    clockMillis = 100;
    contacts.recordProbe(1);
    assertThat(contacts.measureSilenceMillis(leadership)).isEqualTo(100);

    contacts.recordAnswer(2);
    assertThat(contacts.measureSilenceMillis(leadership)).isZero();
  }
}
