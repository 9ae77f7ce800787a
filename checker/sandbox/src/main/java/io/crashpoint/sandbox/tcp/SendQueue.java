package io.crashpoint.sandbox.tcp;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The segments that one end of a connection has sent and the other has not received. One that is
 * not accepted is retransmitted, and delays all later ones.
 */
final class SendQueue {
  enum Kind {
    SYN,
    SYN_ACK,
    /** The last segment of the handshake. */
    ACK,
    DATA,
    WINDOW_UPDATE,
    /** A keepalive or a zero window probe. Only a peer that has lost the connection answers. */
    PROBE,
    FIN,
    RST
  }

  /** {@code byteCount} is the size of {@code data}, or the bytes that a window update frees. */
  record Segment(Kind kind, ByteBuffer data, int byteCount, long arrivalMicros) {}

  private static final ByteBuffer NO_DATA = ByteBuffer.allocate(0);
  private static final long LOOPBACK_DELAY_MICROS = 10;

  private final TcpEndpoint sender;
  private final TcpLinks links;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final Runnable deliveryAction = this::deliverSegments;
  private long retransmissionMicros;
  private boolean deliveryScheduled;

  SendQueue(TcpEndpoint sender) {
    this.sender = sender;
    links = sender.host.getLinks();
  }

  void addSegment(Kind kind) {
    addSegment(kind, NO_DATA, 0);
  }

  void addWindowUpdate(int byteCount) {
    addSegment(Kind.WINDOW_UPDATE, NO_DATA, byteCount);
  }

  void addData(byte[] bytes, int offset, int length) {
    if (length > 0) {
      addSegment(Kind.DATA, ByteBuffer.wrap(bytes, offset, length), length);
    }
  }

  private void addSegment(Kind kind, ByteBuffer data, int byteCount) {
    TcpHost receiver = sender.getRemoteHost();
    long delayMicros =
        receiver == sender.host
            ? LOOPBACK_DELAY_MICROS
            : links.drawDelayMicros(sender.host.getId(), receiver.getId(), data.remaining());
    segments.add(new Segment(kind, data, byteCount, links.getNowMicros() + delayMicros));
    scheduleDelivery(segments.element().arrivalMicros());
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  private void scheduleDelivery(long timeMicros) {
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      links.scheduleAt(timeMicros, deliveryAction);
    }
  }

  private void deliverSegments() {
    deliveryScheduled = false;
    long nowMicros = links.getNowMicros();
    while (!segments.isEmpty() && segments.element().arrivalMicros() <= nowMicros) {
      Segment segment = segments.element();
      boolean dropped =
          !sender.canDeliver(segment.kind()) || drawBackoff(nowMicros - segment.arrivalMicros());
      if (sender.isAborted() && (dropped || retransmissionMicros != 0)) {
        // Nothing is retransmitted. What follows a lost segment is useless, except for a reset.
        segments.removeIf(
            lost -> lost.kind() != Kind.RST || (dropped && lost.arrivalMicros() <= nowMicros));
        retransmissionMicros = 0;
      } else if (!dropped) {
        retransmissionMicros = 0;
        sender.deliverSegment(segments.remove());
      } else if (nowMicros - segment.arrivalMicros() > sender.getTimeoutMicros(segment.kind())) {
        sender.handleTimeout();
      } else {
        retransmissionMicros =
            Math.min(
                Math.max(TcpLinks.MIN_RETRANSMISSION_MICROS, 2 * retransmissionMicros),
                links.getMaxRetransmissionMicros());
        scheduleDelivery(nowMicros + retransmissionMicros);
        return;
      }
    }
    if (!segments.isEmpty()) {
      scheduleDelivery(segments.element().arrivalMicros());
    }
  }

  private boolean drawBackoff(long stallMicros) {
    return retransmissionMicros != 0
        && links.drawBackoff(sender.host.getId(), sender.getRemoteHost().getId(), stallMicros);
  }
}
