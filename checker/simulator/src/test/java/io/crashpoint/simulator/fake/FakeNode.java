package io.crashpoint.simulator.fake;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Node A elects itself. One file holds its term, then a line for each entry: "TERM COMMAND". */
final class FakeNode implements TargetNode {
  private static final int VOTER = 0;

  private final NodeEnvironment environment;
  private final Path file;
  private final List<String> lines = new ArrayList<>(List.of("0"));
  private long term;
  private int appliedIndex;

  FakeNode(NodeEnvironment environment) throws IOException {
    this(environment, environment.getDataDirectory());
  }

  FakeNode(NodeEnvironment environment, Path directory) throws IOException {
    this.environment = environment;
    file = directory.resolve("state");
    if (Files.exists(file)) {
      lines.clear();
      lines.addAll(Files.readAllLines(file));
    }
    term = Long.parseLong(lines.get(0));
    saveState();
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 1; index < lines.size(); index++) {
      entries.add(getEntry(index));
    }
    environment
        .getObserver()
        .reportRecovered(
            new RecoveredState(
                term,
                term == 0 ? NodeSet.NO_NODE : VOTER,
                null,
                1,
                entries,
                entries.size(),
                getTerm(entries.size()),
                0,
                new Configuration(NodeSet.createSingleton(VOTER), 0, 0),
                StateDigest.EMPTY));
    if (environment.getNodeId() == VOTER) {
      term++;
      saveState();
      reportClaim(new Event.VoteDurable(term, VOTER));
      reportClaim(new Event.BecameLeader(term));
    }
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    int index = lines.size();
    lines.add(term + " " + HexFormat.of().formatHex(command));
    reportClaim(new Event.EntryAppended(getEntry(index), getTerm(index - 1)));
    try {
      saveState();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    reportClaim(new Event.LogDurable(index, term));
    reportClaim(new Event.Committed(index));
    while (appliedIndex < index) {
      appliedIndex++;
      environment.getStateMachine().applyCommand(appliedIndex, getCommand(appliedIndex));
    }
    callback.onSuccess(index);
  }

  @Override
  public void receiveMessage(int sender, Object payload) {}

  @Override
  public void requestRead(OperationCallback callback) {
    callback.onFailure();
  }

  @Override
  public void changeVoters(long voters) {}

  @Override
  public void requestSnapshot() {}

  @Override
  public void transferLeadership(int successor) {}

  @Override
  public CompletionStage<?> stopNode() {
    return CompletableFuture.completedFuture(null);
  }

  private void saveState() throws IOException {
    lines.set(0, String.valueOf(term));
    Path temporaryFile = Files.write(file.resolveSibling("state.tmp"), lines);
    syncFile(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncFile(file.getParent());
  }

  private static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private LogEntry getEntry(int index) {
    return new LogEntry(index, getTerm(index), Digests.hashCommand(getCommand(index)), null);
  }

  private long getTerm(int index) {
    return index == 0 ? 0 : Long.parseLong(lines.get(index).split(" ", -1)[0]);
  }

  private byte[] getCommand(int index) {
    return HexFormat.of().parseHex(lines.get(index).split(" ", -1)[1]);
  }

  private void reportClaim(Event.Claim claim) {
    environment.getObserver().reportClaim(claim);
  }
}
