package io.crashpoint.model;

/** The worst consequence of breaking a rule; the most severe comes first. */
public enum Severity {
  /** Saved data is lost or replaced, or can be. */
  DATA_LOSS,
  /** A node holds or returns wrong data or a wrong voter set. */
  INCONSISTENCY,
  /** A step that protects saved data was omitted; a further fault turns it into data loss. */
  UNSAFE_PROTOCOL,
  /** A node or the cluster stops working. */
  UNAVAILABILITY
}
