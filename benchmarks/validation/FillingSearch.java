import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Searches for a filling of a bad trace's gaps that the validator of complete traces accepts. A
 * filling keeps every remaining event in its node's order, fills a gap inside an incarnation with
 * exactly as many events as are missing, and sends each message before it is received. The search
 * is not exhaustive: a filling proves that the
 * remaining events do not contradict each other, and its absence proves nothing.
 */
final class FillingSearch {
  private static final int MAX_GAP_COUNT = 12;

  private final TraceManifest manifest;
  private final List<TraceRecord> records;
  private final BitSet dropped;
  private final TraceRecord rejected;
  private final Map<List<Long>, Event.EntryAppended> appendsByIndexAndTerm = new HashMap<>();
  private final Set<Configuration> configurations = new LinkedHashSet<>();
  private final Set<SnapshotMetadata> snapshots = new LinkedHashSet<>();
  private final Set<Long> receivedIds = new HashSet<>();

  /**
   * @param records the complete trace in step order; the last record is the rejected one
   * @param dropped the steps that the validator did not see
   */
  FillingSearch(TraceManifest manifest, List<TraceRecord> records, BitSet dropped) {
    this.manifest = manifest;
    this.records = records;
    this.dropped = dropped;
    rejected = records.get(records.size() - 1);
    configurations.add(manifest.initialConfiguration());
    for (TraceRecord record : records) {
      if (record.event() instanceof Event.EntryAppended appended) {
        LogEntry entry = appended.entry();
        appendsByIndexAndTerm.put(List.of(entry.index(), entry.term()), appended);
        if (entry.configuration() != null) {
          configurations.add(entry.configuration());
        }
      } else if (record.event() instanceof Event.SnapshotSaved saved) {
        snapshots.add(saved.snapshot());
      } else if (record.event() instanceof Event.MessageReceived received) {
        receivedIds.add(received.messageId());
      }
    }
  }

  /** Returns a description of an accepted filling, or null if none was found. */
  String findFilling() {
    int[] steps =
        dropped.stream().filter(step -> records.get(step).node() == rejected.node()).toArray();
    for (int index = steps.length - 1; index >= Math.max(0, steps.length - MAX_GAP_COUNT); index--) {
      String filling =
          records.get(steps[index]).event() instanceof Event.Crashed
              ? fillTail(steps[index])
              : fillEvent(steps[index]);
      if (filling != null) {
        return filling;
      }
    }
    return canHideInstall(steps) ? "hidden install and configuration" : null;
  }

  /** Two missing events can start an install and adopt the configuration of its snapshot. */
  private boolean canHideInstall(int[] steps) {
    int[] free =
        Arrays.stream(steps)
            .skip(Math.max(0, steps.length - MAX_GAP_COUNT))
            .filter(step -> records.get(step).incarnation() == rejected.incarnation())
            .filter(step -> !isReceivedMessage(records.get(step)))
            .toArray();
    for (int second = free.length - 1; second > 0; second--) {
      for (int first = second - 1; first >= 0; first--) {
        for (SnapshotMetadata snapshot : snapshots) {
          Event adoption = new Event.ConfigurationChanged(snapshot.configuration());
          List<TraceRecord> filled = replaceEvent(records, free[second], adoption);
          if (isAccepted(replaceEvent(filled, free[first], new Event.InstallStarted(snapshot)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private String fillEvent(int step) {
    List<List<TraceRecord>> variants = new ArrayList<>(List.of(records));
    // If a peer recorded the dropped message, another gap must hold its sending, in the same state.
    if (isReceivedMessage(records.get(step))) {
      variants.clear();
      dropped.stream()
          .filter(other -> other != step && canHoldMessage(records.get(other), records.get(step)))
          .boxed()
          .sorted(Comparator.comparing(other -> Math.abs(other - step)))
          .limit(2)
          .filter(other -> computeView(other).equals(computeView(step)))
          .forEach(other -> variants.add(replaceEvent(records, other, records.get(step).event())));
    }
    for (List<TraceRecord> variant : variants) {
      for (Event candidate : listCandidates(step)) {
        if (isAccepted(replaceEvent(variant, step, candidate))) {
          return "hidden " + candidate.getClass().getSimpleName();
        }
      }
      for (CampaignWriter.Campaign ending : listCampaigns()) {
        List<TraceRecord> filled = replaceEvent(variant, step, ending.receipt());
        filled.addAll(ending.records());
        if (isAccepted(filled)) {
          return "hidden campaign";
        }
      }
    }
    return null;
  }

  private boolean isReceivedMessage(TraceRecord record) {
    return record.event() instanceof Event.MessageSent sent
        && receivedIds.contains(sent.messageId());
  }

  private static boolean canHoldMessage(TraceRecord gap, TraceRecord message) {
    return gap.node() == message.node()
        && gap.incarnation() == message.incarnation()
        && (gap.event() instanceof Event.StorageCalled || gap.event() instanceof Event.TimerFired);
  }

  private static List<TraceRecord> replaceEvent(List<TraceRecord> trace, int step, Event event) {
    List<TraceRecord> replaced = new ArrayList<>(trace);
    replaced.set(step, createRecord(trace.get(step), event));
    return replaced;
  }

  /** Lists the events that the rejected node could have recorded at {@code step}. */
  private Set<Event> listCandidates(int step) {
    if (records.get(step).event() instanceof Event.Started) {
      return Set.of(new Event.Started(Event.DiskOrigin.REPLACED));
    }
    NodeView view = computeView(step);
    Set<Event> candidates = new LinkedHashSet<>();
    candidates.add(new Event.TimerFired());
    candidates.add(new Event.LogDurable(view.lastIndex(), view.lastTerm()));
    candidates.add(new Event.Committed(view.lastIndex()));
    configurations.forEach(next -> candidates.add(new Event.ConfigurationChanged(next)));
    for (long index = view.commitIndex() + 1; index <= view.lastIndex(); index++) {
      candidates.add(new Event.Committed(index));
      candidates.add(new Event.LogTruncated(index));
    }
    StateDigest state = StateDigest.EMPTY;
    boolean recovering = true;
    for (TraceRecord record : records.subList(0, step)) {
      Event event = record.event();
      if (record.node() != rejected.node()) {
        if (event instanceof Event.MessageSent sent
            && sent.receiver() == rejected.node()
            && sent.message().term() >= view.term()) {
          candidates.add(new Event.MessageReceived(sent.messageId(), record.node(), sent.message()));
        }
      } else if (event instanceof Event.Applied applied) {
        state = new StateDigest(applied.index(), applied.stateDigest(), true);
      } else if (event instanceof Event.SnapshotRestored restored) {
        state = restored.state();
      } else if (event instanceof Event.Started || event instanceof Event.Recovered) {
        recovering = event instanceof Event.Started;
        state = event instanceof Event.Recovered end ? end.state().state() : StateDigest.EMPTY;
      }
    }
    candidates.add(new Event.SnapshotCaptured(state));
    if (recovering) {
      candidates.add(createRecovery(view));
    }
    return candidates;
  }

  /** Returns a recovery of everything that the node held before its crash. */
  private Event createRecovery(NodeView view) {
    return new Event.Recovered(
        new RecoveredState(
            view.term(),
            view.votedFor(),
            null,
            1,
            listAppends(view.lastIndex(), view.lastTerm()).stream()
                .map(Event.EntryAppended::entry)
                .toList(),
            view.lastIndex(),
            view.lastTerm(),
            0,
            view.configuration(),
            StateDigest.EMPTY));
  }

  /**
   * Tries each shorter version of the lost tail that ends at {@code crashStep}: as it is, with a
   * truncation, or with a peer's campaign. The end of a node's file is a lost tail too, so the
   * restarted node can regain its vote and log there, and send the removed messages only then.
   */
  private String fillTail(int crashStep) {
    if (!(rejected.event() instanceof Event.Recovered recovered)) {
      return null;
    }
    Event truncation = new Event.LogTruncated(recovered.state().lastIndex() + 1);
    List<CampaignWriter.Campaign> campaigns = listCampaigns();
    List<Event> repairs = listRepairs(computeView(crashStep), recovered.state());
    List<Event> postponed = new ArrayList<>();
    List<TraceRecord> before = new ArrayList<>(records.subList(0, crashStep));
    for (int step = crashStep; step >= 0; step--) {
      TraceRecord record = records.get(step);
      if (record.node() != rejected.node()) {
        continue;
      } else if (!dropped.get(step) || record.incarnation() != records.get(crashStep).incarnation()) {
        break;
      } else if (step < crashStep) {
        before.remove(step);
      }
      if (isReceivedMessage(record)) {
        postponed.add(0, record.event());
      }
      List<TraceRecord> after = new ArrayList<>(records.subList(crashStep, records.size()));
      if (!postponed.isEmpty()) {
        repairs.forEach(event -> after.add(createRecord(rejected, event)));
        postponed.forEach(event -> after.add(createRecord(rejected, event)));
      }
      if (isAccepted(joinTrace(before, List.of(), after, List.of()))) {
        return "shorter tail";
      } else if (isAccepted(
          joinTrace(before, List.of(new Event.SteppedDown(), truncation), after, List.of()))) {
        return "truncation in the tail";
      }
      for (CampaignWriter.Campaign campaign : campaigns) {
        if (isAccepted(
            joinTrace(before, List.of(campaign.receipt(), truncation), after, campaign.records()))) {
          return "campaign in the tail";
        }
      }
    }
    return null;
  }

  private static List<TraceRecord> joinTrace(
      List<TraceRecord> before, List<Event> tail, List<TraceRecord> after, List<TraceRecord> end) {
    List<TraceRecord> trace = new ArrayList<>(before);
    tail.forEach(event -> trace.add(createRecord(after.get(0), event)));
    trace.addAll(after);
    trace.addAll(end);
    return trace;
  }

  /** Lists the events that take the node from {@code recovered} back to {@code view}. */
  private List<Event> listRepairs(NodeView view, RecoveredState recovered) {
    List<Event> events = new ArrayList<>();
    if (view.term() >= recovered.term()) {
      events.add(new Event.VoteDurable(view.term(), view.votedFor()));
    }
    List<Event.EntryAppended> log = listAppends(view.lastIndex(), view.lastTerm());
    int sharedCount =
        (int)
            listAppends(recovered.lastIndex(), recovered.lastTerm()).stream()
                .filter(new HashSet<>(log)::contains)
                .count();
    events.add(new Event.LogTruncated(sharedCount + 1));
    events.addAll(log.subList(sharedCount, log.size()));
    events.add(new Event.ConfigurationChanged(view.configuration()));
    events.add(new Event.LogDurable(view.lastIndex(), view.lastTerm()));
    return events;
  }

  /**
   * Lists campaigns after the end of the peers' files that may explain the rejected recovery: the
   * request of the vote that it returned, and each peer's election in a new term.
   */
  private List<CampaignWriter.Campaign> listCampaigns() {
    List<CampaignWriter.Campaign> campaigns = new ArrayList<>();
    if (rejected.event() instanceof Event.Recovered recovered) {
      var writer = new CampaignWriter(manifest, records);
      RecoveredState state = recovered.state();
      for (int peer : writer.listPeers()) {
        campaigns.add(writer.writeElection(peer));
        if (peer == state.votedFor()) {
          campaigns.add(writer.writeRequest(peer, state.term()));
        }
      }
    }
    return campaigns;
  }

  /** Lists the appends of the log that ends at {@code lastIndex} in {@code lastTerm}. */
  private List<Event.EntryAppended> listAppends(long lastIndex, long lastTerm) {
    List<Event.EntryAppended> appends = new ArrayList<>();
    Event.EntryAppended append = appendsByIndexAndTerm.get(List.of(lastIndex, lastTerm));
    while (append != null) {
      appends.add(append);
      append = appendsByIndexAndTerm.get(List.of(append.entry().index() - 1, append.previousTerm()));
    }
    Collections.reverse(appends);
    return appends;
  }

  private NodeView computeView(int step) {
    TraceValidator validator = createValidator();
    records.subList(0, step).forEach(record -> record.sendTo(validator));
    return validator.getNodeView(rejected.node());
  }

  /** Validates {@code filled} in its order, except that a node waits for each message's sending. */
  private boolean isAccepted(List<TraceRecord> filled) {
    TraceValidator validator = createValidator();
    Set<Long> sentIds = new HashSet<>();
    Map<List<Integer>, Long> eventCounts = new HashMap<>();
    List<TraceRecord> pending = new LinkedList<>(filled);
    for (int previousSize = 0; pending.size() != previousSize; ) {
      previousSize = pending.size();
      BitSet waitingNodes = new BitSet();
      for (Iterator<TraceRecord> iterator = pending.iterator(); iterator.hasNext(); ) {
        TraceRecord record = iterator.next();
        if (waitingNodes.get(record.node())
            || (record.event() instanceof Event.MessageReceived received
                && !sentIds.contains(received.messageId()))) {
          waitingNodes.set(record.node());
          continue;
        } else if (record.event() instanceof Event.MessageSent sent) {
          sentIds.add(sent.messageId());
        }
        iterator.remove();
        long count = eventCounts.merge(List.of(record.node(), record.incarnation()), 1L, Long::sum);
        validator.accept(record.node(), record.incarnation(), count - 1, record.event());
        if (validator.getFirstViolation() != null) {
          return false;
        }
      }
    }
    return pending.isEmpty() && validator.finishTrace().violations().isEmpty();
  }

  private TraceValidator createValidator() {
    return new TraceValidator(manifest.profile(), manifest.initialConfiguration(), true);
  }

  private static TraceRecord createRecord(TraceRecord neighbor, Event event) {
    return new TraceRecord(neighbor.node(), neighbor.incarnation(), 0, TraceRecord.NO_STEP, event);
  }
}
