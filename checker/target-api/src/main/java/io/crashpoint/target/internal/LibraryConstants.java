package io.crashpoint.target.internal;

import java.util.List;

/** Implemented by the class loader of a target; adapters do not implement it. */
public interface LibraryConstants {
  /** Returns the integer constants in the library's bytecode that may bound a size, ascending. */
  List<Long> listConstants();
}
