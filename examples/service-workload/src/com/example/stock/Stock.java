package com.example.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crashpoint.target.workload.ServiceState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Each client's reserved items and latest sequence number, in memory. */
final class Stock implements ServiceState {
  private static final long CAPACITY = 20;

  private final Map<Long, Long> countsByClient = new TreeMap<>();
  private final Map<Long, Long> sequencesByClient = new TreeMap<>();
  private final Set<String> situations = new HashSet<>();
  private long appliedIndex;

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public byte[] executeCommand(long index, byte[] command) {
    String[] fields = new String(command, UTF_8).split(" ");
    long clientId = Long.parseLong(fields[0]);
    long sequence = Long.parseLong(fields[1]);
    long amount = Long.parseLong(fields[2]);
    if (sequence <= sequencesByClient.getOrDefault(clientId, 0L)) {
      situations.add("duplicate");
    } else if (countReservedItems() + amount > CAPACITY) {
      situations.add("sold-out");
    } else {
      countsByClient.merge(clientId, amount, Long::sum);
    }
    sequencesByClient.merge(clientId, sequence, Math::max);
    appliedIndex = index;
    return formatCount(clientId);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return formatCount(Long.parseLong(new String(query, UTF_8)));
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    writeMap(countsByClient, new DataOutputStream(output));
    // The planted bug: without the sequence numbers, a restored node applies a retry again.
    writeMap(Map.of(), new DataOutputStream(output));
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    readMap(countsByClient, new DataInputStream(input));
    readMap(sequencesByClient, new DataInputStream(input));
    appliedIndex = index;
  }

  /** A digest that included the sequence numbers would show the bug without any retry. */
  @Override
  public long computeDigest() {
    return countsByClient.toString().hashCode();
  }

  @Override
  public void checkInvariants() {
    if (countReservedItems() > CAPACITY) {
      throw new AssertionError(countReservedItems() + " items are reserved, of " + CAPACITY);
    }
  }

  @Override
  public Set<String> getReachedSituations() {
    return situations;
  }

  private long countReservedItems() {
    return countsByClient.values().stream().mapToLong(Long::longValue).sum();
  }

  private byte[] formatCount(long clientId) {
    return String.valueOf(countsByClient.getOrDefault(clientId, 0L)).getBytes(UTF_8);
  }

  private static void writeMap(Map<Long, Long> map, DataOutputStream output) throws IOException {
    output.writeInt(map.size());
    for (Map.Entry<Long, Long> entry : map.entrySet()) {
      output.writeLong(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  private static void readMap(Map<Long, Long> map, DataInputStream input) throws IOException {
    map.clear();
    for (int count = input.readInt(); count > 0; count--) {
      map.put(input.readLong(), input.readLong());
    }
  }
}
