package com.example.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crashpoint.target.workload.RetryPolicy;
import io.crashpoint.target.workload.ServiceClient;
import java.util.random.RandomGenerator;

/** Numbers its commands, so that the state can recognize a retry. */
final class StockClient implements ServiceClient {
  private final long clientId;
  private long sequence;
  private long heldCount;

  /** What the unanswered command adds, unless the stock refuses it. */
  private long requestedAmount;

  StockClient(long clientId) {
    this.clientId = clientId;
  }

  @Override
  public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    requestedAmount = random.nextLong(-heldCount, 8);
    return (clientId + " " + ++sequence + " " + requestedAmount).getBytes(UTF_8);
  }

  @Override
  public byte[] createQuery(RandomGenerator random) {
    return String.valueOf(clientId).getBytes(UTF_8);
  }

  @Override
  public RetryPolicy getRetryPolicy(byte[] command) {
    return RetryPolicy.EXACTLY_ONCE;
  }

  @Override
  public void handleResult(byte[] request, byte[] result) {
    long count = Long.parseLong(new String(result, UTF_8));
    if (count != heldCount && count != heldCount + requestedAmount) {
      throw new AssertionError("client " + clientId + " held " + heldCount + ", and now " + count);
    }
    heldCount = count;
    requestedAmount = 0;
  }
}
