package io.crashpoint.fleet.replica;

import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The body of a response, which arrives only as fast as it is written. Unlike the HTTP client's
 * input stream, it has an idle timeout.
 */
final class StreamedBody implements HttpResponse.BodySubscriber<StreamedBody>, AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 500;

  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();

  /** An empty value follows the last chunk. */
  private final BlockingQueue<Optional<List<ByteBuffer>>> chunks = new LinkedBlockingQueue<>();

  private volatile @Nullable Throwable failure;
  private volatile boolean ended;

  /**
   * Copies the whole body to {@code output}. Fails if no byte arrives for {@code idleTimeout}, or
   * for a moment once {@code abort} is done.
   */
  void transferTo(OutputStream output, Duration idleTimeout, Future<?> abort)
      throws IOException, InterruptedException {
    long progressNanos = System.nanoTime();
    while (true) {
      Optional<List<ByteBuffer>> chunk = chunks.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (chunk == null) {
        if (abort.isDone() || System.nanoTime() - progressNanos > idleTimeout.toNanos()) {
          throw new IOException("the leader has stopped sending its response");
        }
      } else if (chunk.isPresent()) {
        for (ByteBuffer buffer : chunk.get()) {
          byte[] bytes = new byte[buffer.remaining()];
          buffer.get(bytes);
          output.write(bytes);
        }
        subscription.join().request(1);
        progressNanos = System.nanoTime();
      } else if (failure != null) {
        throw new IOException("the leader's response is incomplete", failure);
      } else {
        return;
      }
    }
  }

  @Override
  public CompletionStage<StreamedBody> getBody() {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription.complete(newSubscription);
    newSubscription.request(1);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    chunks.add(Optional.of(buffers));
  }

  @Override
  public void onError(Throwable cause) {
    failure = cause;
    onComplete();
  }

  @Override
  public void onComplete() {
    ended = true;
    chunks.add(Optional.empty());
  }

  /** Closes the connection unless the whole body has arrived. */
  @Override
  public void close() {
    if (!ended) {
      var unused = subscription.thenAccept(Flow.Subscription::cancel);
    }
  }
}
