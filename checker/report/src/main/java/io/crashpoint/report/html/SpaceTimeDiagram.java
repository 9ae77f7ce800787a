package io.crashpoint.report.html;

import io.crashpoint.model.Violation;
import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The layout of a run with one lane a node. Events are spaced by their order and not by their time,
 * because a bug's storage calls take microseconds and the waits between them take seconds.
 */
public final class SpaceTimeDiagram {
  public static final int LEFT = 12;
  public static final int TOP = 34;
  private static final int LANE_HEIGHT = 68;
  private static final int FITTING_WIDTH = 1_036;
  private static final int CHARACTER_WIDTH = 7;
  private static final int MAX_SPACING = 28;
  private static final int MIN_SPACING = 2;

  /** Events that are drawn before each fault and before the end. */
  private static final int MAX_MINOR_COUNT = 120;

  private static final int MAX_MAJOR_COUNT = 60;

  /** Events before a fault or the end that get more space. */
  private static final int MAGNIFIED_COUNT = 16;

  public record Lane(String name, int y) {}

  /** A period in which a node is leader, down, recovering or installing. */
  public record Band(String style, int x, int y, int width) {}

  public record Arrow(String style, int x1, int y1, int x2, int y2, String title) {}

  public record Marker(String style, int x, int y, String text, int textY, String title) {}

  public record Tick(int x, String text) {}

  /** {@code weight} multiplies the space before the event. */
  private record Item(Evidence.TimedEvent timed, EventLabels.Label label, int weight) {}

  private final List<Integer> nodes;
  private final List<Band> bands = new ArrayList<>();
  private final List<Arrow> arrows = new ArrayList<>();
  private final List<Marker> markers = new ArrayList<>();
  private final List<Tick> timeTicks = new ArrayList<>();
  private final List<Tick> stepTicks = new ArrayList<>();
  private final Map<Integer, Band> openBands = new TreeMap<>();
  private final Map<Long, Marker> departures = new HashMap<>();
  private final Map<Integer, int[]> labelEnds = new HashMap<>();
  private final long startMicros;
  private int endX = LEFT + 12;

  private SpaceTimeDiagram(List<Item> items, double spacing) {
    nodes = items.stream().map(item -> item.timed().node()).distinct().sorted().toList();
    startMicros = items.get(0).timed().timeMicros();
    double remainder = 0;
    for (Item item : items) {
      remainder += spacing * item.weight();
      endX += (int) remainder;
      remainder %= 1;
      addItem(item);
    }
    endX += 16;
    nodes.forEach(node -> switchBand(node, ""));
  }

  /** Lays out the run of {@code evidence} with the widest spacing that fits the page. */
  public static SpaceTimeDiagram createDiagram(Evidence evidence) {
    List<Item> items = selectItems(evidence);
    double spacing =
        Math.max(MIN_SPACING, Math.min(MAX_SPACING, FITTING_WIDTH / (items.size() + 1.0)));
    SpaceTimeDiagram diagram = new SpaceTimeDiagram(items, spacing);
    while (diagram.getWidth() > FITTING_WIDTH && spacing > MIN_SPACING) {
      spacing *= 0.97;
      diagram = new SpaceTimeDiagram(items, spacing);
    }
    return diagram;
  }

  /** Keeps the last major events, the minor ones before a fault or the end, and the violation. */
  private static List<Item> selectItems(Evidence evidence) {
    List<Evidence.TimedEvent> events = evidence.events();
    ArrayDeque<Item> items = new ArrayDeque<>();
    int minorBudget = MAX_MINOR_COUNT;
    int majorBudget = MAX_MAJOR_COUNT;
    for (int index = events.size() - 1; index >= 0 && majorBudget > 0; index--) {
      Event event = events.get(index).event();
      EventLabels.Label label = EventLabels.describeEvent(event);
      if (index == events.size() - 1) {
        Violation violation = evidence.getViolation();
        items.add(
            new Item(
                events.get(index),
                new EventLabels.Label("violation", violation.rule().getId(), violation.message()),
                4));
        if (!(event instanceof Event.Failed)) {
          continue;
        }
      }
      if (label == null || isOtherNodesCall(evidence, events.get(index))) {
        continue;
      }
      minorBudget = label.style().equals("crash") ? MAX_MINOR_COUNT : minorBudget;
      boolean major = !label.text().isEmpty();
      majorBudget -= major ? 1 : 0;
      if (major
          || label.style().equals("none")
          || label.style().equals("state")
          || minorBudget-- > 0) {
        items.addFirst(new Item(events.get(index), label, chooseWeight(label, minorBudget)));
      }
    }
    return List.copyOf(items);
  }

  private static int chooseWeight(EventLabels.Label label, int minorBudget) {
    if (label.style().equals("none")) {
      return 4;
    }
    boolean magnified = minorBudget > MAX_MINOR_COUNT - MAGNIFIED_COUNT;
    return (label.text().isEmpty() ? 1 : 3) + (magnified ? 1 : 0);
  }

  /** Storage calls matter only on the violating node and on those that had a fault. */
  private static boolean isOtherNodesCall(Evidence evidence, Evidence.TimedEvent timed) {
    return timed.event() instanceof Event.StorageCalled
        && timed.node() != evidence.getViolation().node()
        && evidence.faults().stream().noneMatch(fault -> fault.fault().node() == timed.node());
  }

  private void addItem(Item item) {
    Evidence.TimedEvent timed = item.timed();
    EventLabels.Label label = item.label();
    int y = getLaneY(timed.node());
    int textY = label.text().isEmpty() ? y : y - 14 - 13 * reserveLabelRow(timed.node(), label);
    Marker marker = new Marker(label.style(), endX, y, label.text(), textY, label.title());
    Event event = timed.event();
    if (event instanceof Event.MessageReceived received
        && departures.containsKey(received.messageId())) {
      Marker departure = Objects.requireNonNull(departures.get(received.messageId()));
      arrows.add(
          new Arrow(
              departure.style(),
              departure.x(),
              departure.y(),
              endX,
              y + (departure.y() < y ? -5 : 5),
              departure.title()));
    }
    if (event instanceof Event.MessageSent sent && label.text().isEmpty()) {
      departures.put(sent.messageId(), marker);
    } else if (!label.style().equals("none")
        && !(event instanceof Event.MessageReceived && label.text().isEmpty())) {
      markers.add(marker);
    }
    updateBand(timed.node(), event);
    addTick(timeTicks, Formats.formatDecimal(timed.timeMicros() / 1e3) + " ms", 100);
    addTick(stepTicks, String.valueOf(timed.stepIndex() + 1), 22);
  }

  /**
   * Returns the row above the lane that has room for {@code label}, moving right if neither has.
   */
  private int reserveLabelRow(int node, EventLabels.Label label) {
    int[] ends = labelEnds.computeIfAbsent(node, unused -> new int[] {LEFT - 8, LEFT - 8});
    int halfWidth = label.text().length() * CHARACTER_WIDTH / 2 + 3;
    if (label.style().equals("crash") || label.style().equals("violation")) {
      endX += 8;
    }
    int row = ends[0] <= endX - halfWidth || ends[0] <= ends[1] ? 0 : 1;
    endX = Math.max(endX, ends[row] + halfWidth);
    ends[row] = endX + halfWidth;
    return row;
  }

  private void addTick(List<Tick> ticks, String text, int minDistance) {
    Tick last = ticks.isEmpty() ? null : ticks.get(ticks.size() - 1);
    if (last == null || (!last.text().equals(text) && endX - last.x() >= minDistance)) {
      ticks.add(new Tick(endX, text));
    }
  }

  private void updateBand(int node, Event event) {
    if (event instanceof Event.Started) {
      switchBand(node, "recovering");
    } else if (event instanceof Event.Crashed || event instanceof Event.Failed) {
      switchBand(node, "down");
    } else if (event instanceof Event.BecameLeader) {
      switchBand(node, "leader");
    } else if (event instanceof Event.InstallStarted) {
      switchBand(node, "installing");
    } else if (event instanceof Event.Recovered
        || event instanceof Event.SteppedDown
        || event instanceof Event.InstallFinished) {
      switchBand(node, "");
    }
  }

  private void switchBand(int node, String style) {
    Band open = openBands.put(node, new Band(style, endX, getLaneY(node), 0));
    if (open != null && !open.style().isEmpty()) {
      bands.add(new Band(open.style(), open.x(), open.y(), endX - open.x()));
    }
  }

  private int getLaneY(int node) {
    return TOP + 42 + nodes.indexOf(node) * LANE_HEIGHT;
  }

  /** Returns the time of the first event that is drawn. */
  public long getStartMicros() {
    return startMicros;
  }

  public int getWidth() {
    return labelEnds.values().stream().flatMapToInt(Arrays::stream).reduce(endX + 24, Math::max)
        + 4;
  }

  public int getHeight() {
    return TOP + nodes.size() * LANE_HEIGHT + 24;
  }

  public List<Lane> getLanes() {
    return nodes.stream().map(node -> new Lane(NodeSet.formatNode(node), getLaneY(node))).toList();
  }

  public List<Band> getBands() {
    return bands;
  }

  public List<Arrow> getArrows() {
    return arrows;
  }

  public List<Marker> getMarkers() {
    return markers;
  }

  public List<Tick> getTimeTicks() {
    return timeTicks;
  }

  /** Returns where steps begin, each with its number. */
  public List<Tick> getStepTicks() {
    return stepTicks;
  }
}
