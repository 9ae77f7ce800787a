package io.crashpoint.sandbox.backport;

import java.util.AbstractQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;

/** The addition of Java 21 to {@link DelayQueue}: an override with a narrower return type. */
abstract class DelayQueueMethods<E extends Delayed> extends AbstractQueue<E> {
  @Override
  public E remove() {
    return super.remove();
  }
}
