package com.example.variants;

import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.RetryPolicy;
import io.crashpoint.target.workload.ServiceClient;
import io.crashpoint.target.workload.ServiceState;
import io.crashpoint.target.workload.ServiceWorkload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** A service of counters. A command is a client, a sequence number, an operation and a key. */
public abstract class CounterWorkload implements ServiceWorkload {
  static final int KEY_COUNT = 8;

  /** The query for the number of keys. Any other query is a key. */
  static final byte COUNT_QUERY = KEY_COUNT;

  enum Operation {
    INCREMENT,
    MOVE,
    EXPIRE
  }

  private static final class DurableCounterState extends CounterState implements DurableState {
    DurableCounterState(String variant, Path directory) throws IOException {
      super(variant, directory);
    }
  }

  @Override
  public ServiceState openState(Path directory) throws IOException {
    return getName().equals("service-stores")
        ? new DurableCounterState(getName(), directory)
        : new CounterState(getName(), null);
  }

  @Override
  public ServiceClient createClient(long clientId) {
    return new CounterClient(clientId, getName().equals("service-at-least-once"));
  }

  /** If {@code isAtLeastOnce}, it only increments, so each counter has a known lower bound. */
  private static final class CounterClient implements ServiceClient {
    private final long clientId;
    private final boolean isAtLeastOnce;
    private final long[] lowerBounds = new long[KEY_COUNT + 1];
    private long sequence;

    CounterClient(long clientId, boolean isAtLeastOnce) {
      this.clientId = clientId;
      this.isAtLeastOnce = isAtLeastOnce;
    }

    @Override
    public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
      int operation = isAtLeastOnce ? 0 : Math.max(0, random.nextInt(-3, 3));
      ByteBuffer command = ByteBuffer.allocate(18).putLong(clientId).putLong(++sequence);
      return command.put((byte) operation).put((byte) random.nextInt(KEY_COUNT)).array();
    }

    @Override
    public byte[] createQuery(RandomGenerator random) {
      return new byte[] {(byte) random.nextInt(KEY_COUNT + 1)};
    }

    @Override
    public RetryPolicy getRetryPolicy(byte[] command) {
      return isAtLeastOnce ? RetryPolicy.AT_LEAST_ONCE : RetryPolicy.EXACTLY_ONCE;
    }

    @Override
    public void handleResult(byte[] request, byte[] result) {
      int key = request[request.length - 1];
      long minimum = lowerBounds[key] + (request.length > 1 ? 1 : 0);
      lowerBounds[key] = ByteBuffer.wrap(result).getLong();
      if (isAtLeastOnce && lowerBounds[key] < minimum) {
        throw new AssertionError(
            "key " + key + " is " + lowerBounds[key] + ", expected at least " + minimum);
      }
    }
  }
}
