package io.crashpoint.rocksdb.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map in unsigned key order, so a snapshot is one reference. Null is the empty map.
 */
public record Treap(
    byte[] key, byte[] value, int priority, @Nullable Treap left, @Nullable Treap right) {
  static Treap putEntry(@Nullable Treap root, byte[] key, byte[] value) {
    return insertEntry(root, key, value, Hashing.komihash5_0().hashBytesToInt(key));
  }

  private static Treap insertEntry(@Nullable Treap root, byte[] key, byte[] value, int priority) {
    if (root == null || priority > root.priority) {
      return new Treap(key, value, priority, keepBelow(root, key), keepFrom(root, key));
    }
    int order = Arrays.compareUnsigned(key, root.key);
    if (order == 0) {
      return new Treap(key, value, priority, root.left, root.right);
    }
    return order < 0
        ? root.withChildren(insertEntry(root.left, key, value, priority), root.right)
        : root.withChildren(root.left, insertEntry(root.right, key, value, priority));
  }

  /** Removes the keys from {@code beginKey} inclusive to {@code endKey} exclusive. */
  static @Nullable Treap removeRange(@Nullable Treap root, byte[] beginKey, byte[] endKey) {
    return Arrays.compareUnsigned(beginKey, endKey) >= 0
        ? root
        : joinTrees(keepBelow(root, beginKey), keepFrom(root, endKey));
  }

  private static @Nullable Treap keepBelow(@Nullable Treap root, byte[] key) {
    if (root == null) {
      return null;
    }
    return Arrays.compareUnsigned(root.key, key) < 0
        ? root.withChildren(root.left, keepBelow(root.right, key))
        : keepBelow(root.left, key);
  }

  private static @Nullable Treap keepFrom(@Nullable Treap root, byte[] key) {
    if (root == null) {
      return null;
    }
    return Arrays.compareUnsigned(root.key, key) >= 0
        ? root.withChildren(keepFrom(root.left, key), root.right)
        : keepFrom(root.right, key);
  }

  private static @Nullable Treap joinTrees(@Nullable Treap lower, @Nullable Treap upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority >= upper.priority
        ? lower.withChildren(lower.left, joinTrees(lower.right, upper))
        : upper.withChildren(joinTrees(lower, upper.left), upper.right);
  }

  /**
   * Returns the entry nearest to {@code key} in {@code direction}, which is 1 or -1. A null {@code
   * key} precedes every entry in that direction.
   */
  static @Nullable Treap findNearest(
      @Nullable Treap root, byte @Nullable [] key, int direction, boolean isInclusive) {
    Treap nearest = null;
    for (Treap node = root; node != null; ) {
      int order = key == null ? 1 : direction * Arrays.compareUnsigned(node.key, key);
      if (order == 0 && isInclusive) {
        return node;
      } else if (order > 0) {
        nearest = node;
      }
      node = (order > 0) == (direction > 0) ? node.left : node.right;
    }
    return nearest;
  }

  public static byte @Nullable [] findValue(@Nullable Treap root, byte[] key) {
    Treap entry = findNearest(root, key, 1, true);
    return entry != null && Arrays.equals(entry.key, key) ? entry.value : null;
  }

  public static long countEntries(@Nullable Treap root) {
    return root == null ? 0 : 1 + countEntries(root.left) + countEntries(root.right);
  }

  static void visitEntries(@Nullable Treap root, BiConsumer<byte[], byte[]> visitor) {
    if (root != null) {
      visitEntries(root.left, visitor);
      visitor.accept(root.key, root.value);
      visitEntries(root.right, visitor);
    }
  }

  private Treap withChildren(@Nullable Treap newLeft, @Nullable Treap newRight) {
    return new Treap(key, value, priority, newLeft, newRight);
  }
}
