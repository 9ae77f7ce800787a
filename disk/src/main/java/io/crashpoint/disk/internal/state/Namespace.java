package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable set of directory entries. */
public final class Namespace {
  public static final int ROOT_INODE = 0;
  public static final String ROOT_PATH = ".";

  static final Namespace EMPTY = new Namespace(new HashMap<>());

  /** A name that is reachable from the root. */
  public record Link(String path, long pathHash, Slot slot, int inode) {}

  private record Index(List<Link> links, Map<String, Link> byPath, Map<Integer, Long> listings) {}

  private final Map<Slot, Integer> entries;
  private volatile @Nullable Index index;

  private Namespace(Map<Slot, Integer> entries) {
    this.entries = entries;
  }

  public static String joinPath(String directoryPath, String name) {
    return directoryPath.equals(ROOT_PATH) ? name : directoryPath + "/" + name;
  }

  /** Returns the namespace after those of {@code operations} whose indexes are selected. */
  Namespace applyOperations(List<Operation> operations, IntPredicate isSelected) {
    Map<Slot, Integer> result = null;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (isSelected.test(index) && !operation.isTruncation()) {
        result = result == null ? new HashMap<>(entries) : result;
        result.remove(operation.removed());
        if (operation.added() != null) {
          result.put(operation.added(), operation.inode());
        }
      }
    }
    return result == null ? this : new Namespace(result);
  }

  public Namespace replaceEntry(Slot slot, int inode) {
    Map<Slot, Integer> result = new HashMap<>(entries);
    result.put(slot, inode);
    return new Namespace(result);
  }

  boolean containsInode(int inode) {
    return entries.containsValue(inode);
  }

  /** Returns the reachable names sorted by path, so a directory precedes its entries. */
  public List<Link> listLinks() {
    return getIndex().links;
  }

  /** Returns the inode at {@code path}, or -1. */
  public int findInode(String path) {
    Link link = getIndex().byPath.get(path);
    if (link == null) {
      return path.equals(ROOT_PATH) ? ROOT_INODE : -1;
    }
    return link.inode;
  }

  /** Returns a hash of the names in {@code directory}. */
  public long hashListing(int directory) {
    return getIndex().listings.getOrDefault(directory, 0L);
  }

  long hashEntries() {
    long hash = 0;
    for (Map.Entry<Slot, Integer> entry : entries.entrySet()) {
      hash += Hashes.combineHashes(Operation.hashSlot(entry.getKey()), entry.getValue());
    }
    return hash;
  }

  private Index getIndex() {
    Index result = index;
    if (result == null) {
      Map<Integer, List<Slot>> children = new HashMap<>();
      for (Slot slot : entries.keySet()) {
        children.computeIfAbsent(slot.inode(), directory -> new ArrayList<>()).add(slot);
      }
      result = new Index(new ArrayList<>(), new HashMap<>(), new HashMap<>());
      indexDirectory(ROOT_INODE, ROOT_PATH, children, result);
      result.links.sort(Comparator.comparing(Link::path));
      index = result;
    }
    return result;
  }

  private void indexDirectory(
      int directory, String path, Map<Integer, List<Slot>> children, Index result) {
    for (Slot slot : children.getOrDefault(directory, List.of())) {
      String childPath = joinPath(path, slot.name());
      int inode = Objects.requireNonNull(entries.get(slot));
      Link link = new Link(childPath, Hashes.hashText(childPath), slot, inode);
      result.links.add(link);
      result.byPath.put(childPath, link);
      result.listings.merge(directory, link.pathHash, Long::sum);
      indexDirectory(inode, childPath, children, result);
    }
  }
}
