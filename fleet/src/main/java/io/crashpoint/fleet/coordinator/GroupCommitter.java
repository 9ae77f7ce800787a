package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.ledger.ResultTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Commits the completions of all waiting requests in one transaction. */
final class GroupCommitter implements AutoCloseable {
  private static final int MAX_GROUP_REQUEST_COUNT = 256;

  private record Request(
      List<Completion> completions, CompletableFuture<List<CompletionOutcome>> outcomes) {}

  private final ResultTable results;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final BackgroundLoop loop;

  GroupCommitter(ResultTable results) {
    this.results = results;
    loop = new BackgroundLoop("commit", 0, this::commitGroup);
  }

  /** The future completes only after a durable commit. */
  CompletableFuture<List<CompletionOutcome>> commitCompletions(List<Completion> completions) {
    if (completions.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Request request = new Request(completions, new CompletableFuture<>());
    requests.add(request);
    return request.outcomes();
  }

  private boolean commitGroup() throws InterruptedException {
    List<Request> group = new ArrayList<>(List.of(requests.take()));
    requests.drainTo(group, MAX_GROUP_REQUEST_COUNT - 1);
    try {
      Iterator<CompletionOutcome> outcomes =
          results
              .completeBatches(
                  group.stream().flatMap(request -> request.completions().stream()).toList())
              .iterator();
      for (Request request : group) {
        request
            .outcomes()
            .complete(request.completions().stream().map(completion -> outcomes.next()).toList());
      }
      return true;
    } catch (RuntimeException exception) {
      // Those that queued behind the failure would wait as long again; their workers will retry.
      requests.drainTo(group);
      group.forEach(request -> request.outcomes().completeExceptionally(exception));
      throw exception;
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
