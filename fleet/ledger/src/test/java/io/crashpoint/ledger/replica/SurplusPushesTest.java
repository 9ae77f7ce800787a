package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SurplusPushesTest {
  @Test
  void cancelsOldestPendingPushesBeyondTheLimit() {
    SurplusPushes surplus = new SurplusPushes(30);
    List<CompletableFuture<String>> pushes =
        Stream.generate(CompletableFuture<String>::new).limit(5).toList();
    pushes.subList(0, 3).forEach(push -> surplus.addPush(push, 10));
    pushes.get(1).complete("stored");
    surplus.addPush(pushes.get(3), 10);
    assertThat(pushes).noneMatch(CompletableFuture::isCancelled);

    surplus.addPush(pushes.get(4), 20);

    assertThat(pushes)
        .map(CompletableFuture::isCancelled)
        .containsExactly(true, false, true, false, false);
  }
}
