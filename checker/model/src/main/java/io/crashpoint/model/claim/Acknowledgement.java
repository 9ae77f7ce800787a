package io.crashpoint.model.claim;

/**
 * What a node must keep when its log is not reported.
 *
 * @param term the term of the leader to which it last acknowledged entries
 * @param index the last index that its history must reach; at least {@code savedIndex}
 * @param savedIndex the index through which that history must be the saved one
 */
public record Acknowledgement(long term, long index, long savedIndex) {
  public static final Acknowledgement NONE = new Acknowledgement(0, 0, 0);
}
