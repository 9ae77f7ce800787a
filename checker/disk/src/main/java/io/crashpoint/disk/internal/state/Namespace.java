package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of directory entries, in an array sorted by slot. Namespaces share their
 * unchanged entries.
 */
public final class Namespace {
  public static final int ROOT_INODE = 0;
  public static final String ROOT_PATH = ".";
  private static final int NO_INODE = -1;
  static final Namespace EMPTY = new Namespace(new Entry[0]);

  /** A name that is reachable from the root. */
  public record Link(String path, long pathHash, Slot slot, int inode) {}

  private record Index(List<Link> links, Map<Integer, Long> listings, long hardLinkHash) {}

  private static final class Entry {
    final Slot slot;
    final int inode;

    /** The link as of the last index, reused while the directory keeps its path. */
    private @Nullable Link link;

    private @Nullable String directoryPath;

    Entry(Slot slot, int inode) {
      this.slot = slot;
      this.inode = inode;
    }

    Link getLink(String currentDirectoryPath) {
      if (link == null || !currentDirectoryPath.equals(directoryPath)) {
        String path = joinPath(currentDirectoryPath, slot.name());
        link = new Link(path, Hashes.hashText(path), slot, inode);
        directoryPath = currentDirectoryPath;
      }
      return link;
    }
  }

  private final Entry[] entries;
  private volatile @Nullable Index index;

  private Namespace(Entry[] entries) {
    this.entries = entries;
  }

  public static String joinPath(String directoryPath, String name) {
    return directoryPath.equals(ROOT_PATH) ? name : directoryPath.concat("/").concat(name);
  }

  /** Returns the namespace after {@code operations}, of which only each slot's last matters. */
  Namespace applyOperations(List<Operation> operations) {
    if (operations.isEmpty()) {
      return this;
    }
    Map<Slot, Entry> lastChanges = new HashMap<>();
    for (int index = operations.size() - 1; index >= 0; index--) {
      Operation operation = operations.get(index);
      addChange(lastChanges, operation.added(), operation.inode());
      addChange(lastChanges, operation.removed(), NO_INODE);
    }
    // Most removed names were also added by these operations, and need not be sorted.
    lastChanges.values().removeIf(change -> change.inode == NO_INODE && !hasSlot(change.slot));
    Entry[] changes = lastChanges.values().toArray(new Entry[0]);
    Arrays.sort(
        changes,
        (first, second) -> compareSlot(first.slot, second.slot.inode(), second.slot.name()));
    Entry[] merged = new Entry[entries.length + changes.length];
    int mergedCount = 0;
    int start = 0;
    for (Entry change : changes) {
      int position = findPosition(start, change.slot.inode(), change.slot.name());
      System.arraycopy(entries, start, merged, mergedCount, position - start);
      mergedCount += position - start;
      start =
          position < entries.length && entries[position].slot.equals(change.slot)
              ? position + 1
              : position;
      if (change.inode != NO_INODE) {
        merged[mergedCount++] = change;
      }
    }
    System.arraycopy(entries, start, merged, mergedCount, entries.length - start);
    return new Namespace(Arrays.copyOf(merged, mergedCount + entries.length - start));
  }

  private boolean hasSlot(Slot slot) {
    int position = findPosition(0, slot.inode(), slot.name());
    return position < entries.length && entries[position].slot.equals(slot);
  }

  private static void addChange(Map<Slot, Entry> changes, @Nullable Slot slot, int inode) {
    if (slot != null && !changes.containsKey(slot)) {
      changes.put(slot, new Entry(slot, inode));
    }
  }

  private static int compareSlot(Slot slot, int directory, String name) {
    return slot.inode() == directory
        ? slot.name().compareTo(name)
        : Integer.compare(slot.inode(), directory);
  }

  /** Returns the position of the first entry that is not before the given slot. */
  private int findPosition(int start, int directory, String name) {
    int low = start;
    int high = entries.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareSlot(entries[middle].slot, directory, name) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns one path of {@code inode}; null if it is unreachable. */
  public @Nullable String findPath(int inode) {
    if (inode == ROOT_INODE) {
      return ROOT_PATH;
    }
    for (Entry entry : entries) {
      String directoryPath = entry.inode == inode ? findPath(entry.slot.inode()) : null;
      if (directoryPath != null) {
        return entry.getLink(directoryPath).path;
      }
    }
    return null;
  }

  /** Returns a hash of which paths name the same file; 0 if no two do. */
  public long hashHardLinks() {
    return getIndex().hardLinkHash;
  }

  private static long computeHardLinkHash(List<Link> links) {
    BitSet inodes = new BitSet();
    long hash = 0;
    for (Link link : links) {
      if (inodes.get(link.inode)) {
        Link first =
            links.stream().filter(other -> other.inode == link.inode).findFirst().orElseThrow();
        hash += Hashes.combineHashes(first.pathHash, link.pathHash);
      }
      inodes.set(link.inode);
    }
    return hash;
  }

  /** Returns the reachable names sorted by path, so a directory precedes its entries. */
  public List<Link> listLinks() {
    return getIndex().links;
  }

  /** Returns the inode at {@code path}, or -1. */
  public int findInode(String path) {
    if (path.equals(ROOT_PATH)) {
      return ROOT_INODE;
    }
    List<Link> links = listLinks();
    int low = 0;
    int high = links.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = links.get(middle).path.compareTo(path);
      if (order == 0) {
        return links.get(middle).inode;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  /** Returns a hash of the names in {@code directory}. */
  public long hashListing(int directory) {
    return getIndex().listings.getOrDefault(directory, 0L);
  }

  long hashEntries() {
    long hash = 0;
    for (Entry entry : entries) {
      hash += Hashes.combineHashes(Operation.hashSlot(entry.slot), entry.inode);
    }
    return hash;
  }

  private Index getIndex() {
    Index result = index;
    if (result == null) {
      List<Link> links = new ArrayList<>(entries.length);
      Map<Integer, Long> listings = new HashMap<>();
      indexDirectory(ROOT_INODE, ROOT_PATH, links, listings);
      links.sort(Comparator.comparing(Link::path));
      result = new Index(links, listings, computeHardLinkHash(links));
      index = result;
    }
    return result;
  }

  private void indexDirectory(
      int directory, String path, List<Link> links, Map<Integer, Long> listings) {
    int lastDirectory = entries.length == 0 ? -1 : entries[entries.length - 1].slot.inode();
    long listingHash = 0;
    for (int position = findPosition(0, directory, "");
        position < entries.length && entries[position].slot.inode() == directory;
        position++) {
      Link link = entries[position].getLink(path);
      links.add(link);
      listingHash += link.pathHash;
      if (link.inode <= lastDirectory) {
        indexDirectory(link.inode, link.path, links, listings);
      }
    }
    if (listingHash != 0) {
      listings.put(directory, listingHash);
    }
  }
}
