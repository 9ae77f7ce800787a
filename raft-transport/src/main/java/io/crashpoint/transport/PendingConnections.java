package io.crashpoint.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the connections that are silent, in a handshake or being refused, so that storage never
 * lacks a file descriptor. It closes the oldest, so that a peer can always connect.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
final class PendingConnections {
  private final int maxCount;
  private final Set<Channel> channels = new LinkedHashSet<>();

  PendingConnections(int maxCount) {
    this.maxCount = maxCount;
  }

  synchronized void addChannel(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(future -> removeChannel(channel));
    if (channels.size() > maxCount) {
      Channel oldest = channels.iterator().next();
      channels.remove(oldest);
      oldest.close();
    }
  }

  synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }
}
