package io.crashpoint.disk.internal.live;

import org.jspecify.annotations.Nullable;

/** A path as a linked list of names. Its string form is the path as the caller spelled it. */
public interface PathName {
  /** Returns the path without its last name; null if it has no name, and so means the root. */
  @Nullable PathName getPrefix();

  String getLastName();
}
