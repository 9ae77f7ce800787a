package io.crashpoint.sandbox.backport;

import java.util.NoSuchElementException;
import java.util.concurrent.CopyOnWriteArrayList;

/** The additions of Java 21, which unlike the default methods of {@code List} are atomic. */
@SuppressWarnings("serial") // It has no instance.
abstract class CopyOnWriteArrayListMethods<E> extends CopyOnWriteArrayList<E> {
  /** Stands for the list's own field of this name, since fields are not merged. */
  final transient Object lock = new Object();

  public void addFirst(E element) {
    add(0, element);
  }

  public void addLast(E element) {
    add(element);
  }

  public E getFirst() {
    synchronized (lock) {
      requireElement();
      return get(0);
    }
  }

  public E getLast() {
    synchronized (lock) {
      requireElement();
      return get(size() - 1);
    }
  }

  public E removeFirst() {
    synchronized (lock) {
      requireElement();
      return remove(0);
    }
  }

  public E removeLast() {
    synchronized (lock) {
      requireElement();
      return remove(size() - 1);
    }
  }

  private void requireElement() {
    if (isEmpty()) {
      throw new NoSuchElementException();
    }
  }
}
