package io.crashpoint.targets.jgroups;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jgroups.Address;
import org.jgroups.EmptyMessage;
import org.jgroups.Event;
import org.jgroups.Message;
import org.jgroups.View;
import org.jgroups.protocols.raft.FileBasedLog;
import org.jgroups.protocols.raft.Log;
import org.jgroups.protocols.raft.RaftHeader;
import org.jgroups.protocols.raft.election.VoteRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the findings that need elections, without the simulator. A message is delivered on its
 * sender's thread, and only to the members of the latest view.
 */
class ProtocolSafetyTest {
  @TempDir Path directory;
  private final List<RealMember> members = new ArrayList<>();
  private final List<Message> sentMessages = new ArrayList<>();
  private List<RealMember> connectedMembers = List.of();
  private Consumer<Message> transport = this::deliverMessage;
  private long viewCount;
  private RealMember memberA;
  private RealMember memberB;
  private RealMember memberC;

  @BeforeEach
  void startMembers() throws Exception {
    memberA = startMember("A");
    memberB = startMember("B");
    memberC = startMember("C");
  }

  @AfterEach
  void stopMembers() {
    members.forEach(member -> member.raft.stop());
  }

  @Test
  void j17VotesTwiceIfOtherMessagesOvertakeTheSyncOfATerm() throws Exception {
    Log slowLog =
        new FileBasedLog() {
          @Override
          public Log currentTerm(long term) {
            super.currentTerm(term);
            if (term == 1) {
              CompletableFuture.runAsync(
                      () -> {
                        requestVote(memberC, memberB, 1);
                        memberB.raft.currentTerm(2);
                      },
                      task -> new Thread(task).start())
                  .join();
            }
            return this;
          }
        };
    memberB.raft.log().close();
    slowLog.init(memberB.raft.logName(), null);
    memberB.raft.log(slowLog);

    requestVote(memberA, memberB, 1);

    assertThat(sentMessages)
        .allMatch(vote -> vote.<RaftHeader>getHeader(memberB.election.getId()).currTerm() == 1)
        .extracting(Message::getDest)
        .containsExactly(memberC.raft.getAddress(), memberA.raft.getAddress());
  }

  @Test
  void j18ReplacesAnEntryThatALaterLeaderCommittedByCountingReplicas() {
    installView(memberA, memberB);
    appendWithoutReplication(memberA, "x");
    installView(memberC, memberB);
    appendWithoutReplication(memberC, "y");

    installView(memberA, memberB);
    replicateLog(memberA);
    installView(memberC, memberB);
    replicateLog(memberC);

    assertThat(memberA.state).isEqualTo("x");
    assertThat(memberC.state).isEqualTo("y");
  }

  @Test
  void j21ElectsTwoLeadersInATermIfAPowerLossUndoesTheCommitIndexOfMemberChanges()
      throws Exception {
    RealMember memberD = startMember("D");
    RealMember memberE = startMember("E");
    installView(memberA, memberB, memberD, memberE);
    Path metadata = directory.resolve("B.log/metadata.raft");
    byte[] metadataAfterVote = Files.readAllBytes(metadata);
    assertThat(memberA.raft.addServer("D")).isCompleted();
    assertThat(memberA.raft.addServer("E")).isCompleted();
    replicateLog(memberA);
    memberB.raft.stop();
    members.remove(memberB);
    Files.write(metadata, metadataAfterVote);
    memberB = startMember("B");

    installView(memberC, memberB);
    installView(memberA);
    installView(memberA, memberD, memberE);

    assertThat(List.of(memberA.raft, memberB.raft))
        .allMatch(raft -> raft.isLeader() && raft.currentTerm() == 2);
  }

  @Test
  void j24ElectsASecondLeaderWithAVoteOfAnEarlierTerm() {
    // B's vote arrives in A's second round, whose request B does not receive.
    List<Message> delayedVotes = new ArrayList<>();
    transport =
        message -> {
          if (message.getSrc().equals(memberB.raft.getAddress())) {
            delayedVotes.add(message);
            connectedMembers = List.of(memberA);
          } else {
            delayedVotes.forEach(this::deliverMessage);
            delayedVotes.clear();
            deliverMessage(message);
          }
        };
    installView(memberA, memberB);
    transport = this::deliverMessage;
    installView(memberB);
    installView(memberB, memberC);

    assertThat(List.of(memberA.raft, memberB.raft))
        .allMatch(raft -> raft.isLeader() && raft.currentTerm() == 2);
  }

  @Test
  void j25KeepsALeaderWhoseFollowersHaveAHigherTerm() {
    installView(memberA, memberB);
    memberB.raft.currentTerm(2);
    memberC.raft.currentTerm(2);
    installView(memberA, memberB, memberC);

    CompletableFuture<byte[]> write = memberA.raft.setAsync(new byte[1], 0, 1, null);
    replicateLog(memberA);

    assertThat(write).isNotDone();
    assertThat(memberA.raft.isLeader()).isTrue();
    assertThat(memberA.raft.currentTerm()).isEqualTo(1);
  }

  @Test
  void j27ElectsAShorterLogIfAVoterLeavesTheViewAfterItsVote() {
    installView(memberA, memberB);
    assertThat(memberA.raft.setAsync(new byte[1], 0, 1, null)).isCompleted();

    // A replaces B in C's view, and does not receive the vote request.
    transport =
        message -> {
          deliverMessage(message);
          if (message.getSrc().equals(memberB.raft.getAddress())) {
            memberC.raft.down(createViewChange(memberC, memberA));
          }
        };
    installView(memberC, memberB);

    assertThat(memberC.raft.isLeader()).isTrue();
    assertThat(memberC.raft.lastAppended()).isZero();
  }

  private RealMember startMember(String name) throws Exception {
    RealMember member = new RealMember(directory, name, message -> transport.accept(message));
    members.add(member);
    return member;
  }

  private void deliverMessage(Message message) {
    sentMessages.add(message);
    for (RealMember receiver : connectedMembers) {
      Address address = receiver.raft.getAddress();
      boolean skipped =
          message.isFlagSet(Message.TransientFlag.DONT_LOOPBACK)
              && address.equals(message.getSrc());
      if (message.getDest() == null ? !skipped : address.equals(message.getDest())) {
        receiver.election.up(message);
      }
    }
  }

  /** The first of {@code viewMembers} is the coordinator, and gets the view last. */
  private void installView(RealMember... viewMembers) {
    connectedMembers = List.of(viewMembers);
    Event viewChange = createViewChange(viewMembers);
    for (int index = viewMembers.length - 1; index >= 0; index--) {
      viewMembers[index].raft.down(viewChange);
    }
  }

  private Event createViewChange(RealMember... viewMembers) {
    List<Address> addresses =
        Stream.of(viewMembers).map(member -> member.raft.getAddress()).toList();
    return new Event(Event.VIEW_CHANGE, new View(addresses.get(0), ++viewCount, addresses));
  }

  private void appendWithoutReplication(RealMember leader, String command) {
    connectedMembers = List.of();
    byte[] bytes = command.getBytes(StandardCharsets.UTF_8);
    assertThat(leader.raft.setAsync(bytes, 0, bytes.length, null)).isNotDone();
    installView(leader);
  }

  /** The first resend finds each follower's last index, and the second sends what follows it. */
  private static void replicateLog(RealMember leader) {
    leader.raft.flushCommitTable();
    leader.raft.flushCommitTable();
  }

  private static void requestVote(RealMember coordinator, RealMember voter, long term) {
    voter.election.up(
        new EmptyMessage()
            .setSrc(coordinator.raft.getAddress())
            .putHeader(voter.election.getId(), new VoteRequest(term)));
  }
}
