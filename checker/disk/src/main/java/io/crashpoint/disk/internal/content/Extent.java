package io.crashpoint.disk.internal.content;

import org.jspecify.annotations.Nullable;

/**
 * A file range that is stored contiguously in one page, and a node of a persistent treap of
 * disjoint extents ordered by offset. Null is the empty tree.
 *
 * <p>An extent's hash is {@code hashBoundary(end) - hashBoundary(start)} and a tree's hash is the
 * sum. The terms of adjacent pieces cancel, so a hash does not depend on how extents were split.
 */
final class Extent {
  final long start;
  final long end;
  final Page page;
  final int pageOffset;
  private final @Nullable Extent left;
  private final @Nullable Extent right;
  private long ownHash;
  private long treeHash;

  Extent(long start, long end, Page page, int pageOffset) {
    this(start, end, page, pageOffset, null, null);
  }

  private Extent(
      long start,
      long end,
      Page page,
      int pageOffset,
      @Nullable Extent left,
      @Nullable Extent right) {
    this.start = start;
    this.end = end;
    this.page = page;
    this.pageOffset = pageOffset;
    this.left = left;
    this.right = right;
  }

  /** Receives the part of {@code extent} from {@code start} to {@code end}. */
  interface Visitor {
    void visitExtent(Extent extent, long start, long end);
  }

  int getPagePosition(long offset) {
    return pageOffset + (int) (offset - start);
  }

  private Extent replaceChildren(@Nullable Extent newLeft, @Nullable Extent newRight) {
    if (newLeft == left && newRight == right) {
      return this;
    }
    Extent copy = new Extent(start, end, page, pageOffset, newLeft, newRight);
    copy.ownHash = ownHash;
    return copy;
  }

  static @Nullable Extent keepBefore(@Nullable Extent tree, long offset) {
    if (tree == null) {
      return null;
    } else if (offset <= tree.start) {
      return keepBefore(tree.left, offset);
    } else if (offset < tree.end) {
      return new Extent(tree.start, offset, tree.page, tree.pageOffset, tree.left, null);
    }
    return tree.replaceChildren(tree.left, keepBefore(tree.right, offset));
  }

  static @Nullable Extent keepFrom(@Nullable Extent tree, long offset) {
    if (tree == null) {
      return null;
    } else if (offset >= tree.end) {
      return keepFrom(tree.right, offset);
    } else if (offset > tree.start) {
      return joinTrees(
          new Extent(offset, tree.end, tree.page, tree.getPagePosition(offset)), tree.right);
    }
    return joinTrees(keepFrom(tree.left, offset), tree.replaceChildren(null, tree.right));
  }

  /** Returns {@code tree} with {@code replacement} as its only extents in the given range. */
  static @Nullable Extent replaceRange(
      @Nullable Extent tree, long start, long end, @Nullable Extent replacement) {
    return joinTrees(joinTrees(keepBefore(tree, start), replacement), keepFrom(tree, end));
  }

  private static @Nullable Extent joinTrees(@Nullable Extent lower, @Nullable Extent upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return Hashes.combineHashes(lower.start, 0) > Hashes.combineHashes(upper.start, 0)
        ? lower.replaceChildren(lower.left, joinTrees(lower.right, upper))
        : upper.replaceChildren(joinTrees(lower, upper.left), upper.right);
  }

  /** Visits the non-empty parts of extents within the given range, in offset order. */
  static void visitRange(@Nullable Extent tree, long start, long end, Visitor visitor) {
    if (tree == null || start >= end) {
      return;
    }
    visitRange(tree.left, start, Math.min(end, tree.start), visitor);
    if (start < tree.end && tree.start < end) {
      visitor.visitExtent(tree, Math.max(start, tree.start), Math.min(end, tree.end));
    }
    visitRange(tree.right, Math.max(start, tree.end), end, visitor);
  }

  static boolean overlapsRange(@Nullable Extent tree, long start, long end) {
    Extent node = tree;
    while (node != null && (end <= node.start || node.end <= start)) {
      node = end <= node.start ? node.left : node.right;
    }
    return node != null;
  }

  /** Returns the hash of the bytes before {@code offset}. */
  static long hashBefore(@Nullable Extent tree, long offset) {
    if (tree == null) {
      return 0;
    } else if (offset <= tree.start) {
      return hashBefore(tree.left, offset);
    } else if (offset < tree.end) {
      return hashTree(tree.left) + tree.hashBoundary(offset) - tree.hashBoundary(tree.start);
    }
    return hashTree(tree.left) + tree.getOwnHash() + hashBefore(tree.right, offset);
  }

  private static long hashTree(@Nullable Extent tree) {
    if (tree == null) {
      return 0;
    }
    if (tree.treeHash == 0) {
      tree.treeHash = hashTree(tree.left) + tree.getOwnHash() + hashTree(tree.right);
    }
    return tree.treeHash;
  }

  private long getOwnHash() {
    if (ownHash == 0) {
      ownHash = hashBoundary(end) - hashBoundary(start);
    }
    return ownHash;
  }

  private long hashBoundary(long offset) {
    int position = getPagePosition(offset);
    return Hashes.combineHashes(page.hashPrefix(position), position, offset);
  }
}
