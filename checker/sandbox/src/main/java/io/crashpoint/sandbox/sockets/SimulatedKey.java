package io.crashpoint.sandbox.sockets;

import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.spi.AbstractSelectionKey;
import org.jspecify.annotations.Nullable;

/** The registration of one channel with a {@link SimulatedSelector}. */
final class SimulatedKey extends AbstractSelectionKey {
  private final SimulatedSelector selector;
  private final Selectable channel;
  private final int number;
  private final Runnable changeListener = this::handleChange;
  private int interestOperations;
  private int readyOperations;

  /** The interest set when the current selection began; a later change waits for the next one. */
  private int polledOperations;

  /**
   * {@code number} is the key's hash code, so that a set of keys has the same order in each run.
   */
  SimulatedKey(SimulatedSelector selector, Selectable channel, int number) {
    this.selector = selector;
    this.channel = channel;
    this.number = number;
    channel.getTcpSocket().addChangeListener(changeListener);
  }

  @Override
  public SelectableChannel channel() {
    return (SelectableChannel) channel;
  }

  @Override
  public Selector selector() {
    return selector;
  }

  @Override
  public int interestOps() {
    requireValid();
    return interestOperations;
  }

  @Override
  public SelectionKey interestOps(int operations) {
    requireValid();
    if ((operations & ~channel().validOps()) != 0) {
      throw new IllegalArgumentException("operations " + operations + " are not valid");
    }
    interestOperations = operations;
    return this;
  }

  @Override
  public int readyOps() {
    requireValid();
    return readyOperations;
  }

  @Override
  public int hashCode() {
    return number;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  void beginSelection() {
    polledOperations = interestOperations;
  }

  /**
   * Returns whether the kernel ends the current selection, even if this key was cancelled since.
   */
  boolean hasEvent() {
    return (polledOperations & channel.getReadyOperations()) != 0;
  }

  /** Returns the operations of the current selection that are ready now, and still of interest. */
  int pollOperations() {
    return isValid() ? polledOperations & interestOperations & channel.getReadyOperations() : 0;
  }

  /**
   * Adds {@code operations} to the ready set, or replaces it; returns whether that is an update.
   */
  boolean updateReadySet(int operations, boolean replace) {
    int previousOperations = replace ? 0 : readyOperations;
    readyOperations = channel.isHungUp() ? operations : previousOperations | operations;
    return (operations & ~previousOperations) != 0;
  }

  /** Completes the close of a channel whose last key this was. */
  void handleDeregistration() {
    channel.getTcpSocket().removeChangeListener(changeListener);
    if (!channel().isOpen() && !channel().isRegistered()) {
      channel.getTcpSocket().close();
    }
  }

  private void handleChange() {
    if (hasEvent()) {
      selector.wakeSelectingThread();
    }
  }

  private void requireValid() {
    if (!isValid()) {
      throw new CancelledKeyException();
    }
  }
}
