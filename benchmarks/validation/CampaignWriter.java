import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Continues the peers of a trace's rejected node past the end of their files, with a campaign. */
final class CampaignWriter {
  /** The peers' further records, and the rejected node's receipt of the last message. */
  record Campaign(List<TraceRecord> records, Event receipt) {}

  private final TraceValidator validator;
  private final int rejectedNode;
  private final Map<Integer, Integer> incarnationsByServingPeer = new TreeMap<>();
  private long highestTerm;
  private long lastMessageId;
  private List<TraceRecord> written = new ArrayList<>();

  CampaignWriter(TraceManifest manifest, List<TraceRecord> records) {
    validator = new TraceValidator(manifest.profile(), manifest.initialConfiguration(), true);
    rejectedNode = records.get(records.size() - 1).node();
    for (TraceRecord record : records.subList(0, records.size() - 1)) {
      record.sendTo(validator);
      if (record.event() instanceof Event.Recovered && record.node() != rejectedNode) {
        incarnationsByServingPeer.put(record.node(), record.incarnation());
      } else if (record.event() instanceof Event.Crashed || record.event() instanceof Event.Failed) {
        incarnationsByServingPeer.remove(record.node());
      } else if (record.event() instanceof Event.VoteDurable vote) {
        highestTerm = Math.max(highestTerm, vote.term());
      }
    }
  }

  Set<Integer> listPeers() {
    return incarnationsByServingPeer.keySet();
  }

  /** {@code candidate} requests the rejected node's vote in {@code term}. */
  Campaign writeRequest(int candidate, long term) {
    written = new ArrayList<>();
    addEvent(candidate, new Event.VoteDurable(term, candidate));
    return new Campaign(written, sendMessage(candidate, rejectedNode, createRequest(candidate, term)));
  }

  /** Each peer that may do so votes for {@code candidate}, which then sends a heartbeat. */
  Campaign writeElection(int candidate) {
    long term = highestTerm + 1;
    written = new ArrayList<>();
    Message request = createRequest(candidate, term);
    addEvent(candidate, new Event.VoteDurable(term, candidate));
    for (int voter : listPeers()) {
      NodeView view = validator.getNodeView(voter);
      if (voter != candidate
          && (view.lastTerm() < request.logTerm()
              || (view.lastTerm() == request.logTerm() && view.lastIndex() <= request.index()))) {
        addEvent(voter, sendMessage(candidate, voter, request));
        addEvent(voter, new Event.VoteDurable(term, candidate));
        Message grant = new Message(Message.Kind.VOTE_RESPONSE, term, 0, 0, true);
        addEvent(candidate, sendMessage(voter, candidate, grant));
      }
    }
    addEvent(candidate, new Event.BecameLeader(term));
    Message heartbeat = new Message(Message.Kind.HEARTBEAT, term, 0, 0, false);
    return new Campaign(written, sendMessage(candidate, rejectedNode, heartbeat));
  }

  private Message createRequest(int candidate, long term) {
    NodeView view = validator.getNodeView(candidate);
    return new Message(Message.Kind.VOTE_REQUEST, term, view.lastIndex(), view.lastTerm(), false);
  }

  /** Returns the receipt. The simulator's message ids are not negative, so these are unique. */
  private Event sendMessage(int sender, int receiver, Message message) {
    addEvent(sender, new Event.MessageSent(--lastMessageId, receiver, message));
    return new Event.MessageReceived(lastMessageId, sender, message);
  }

  private void addEvent(int node, Event event) {
    written.add(
        new TraceRecord(node, incarnationsByServingPeer.get(node), 0, TraceRecord.NO_STEP, event));
  }
}
