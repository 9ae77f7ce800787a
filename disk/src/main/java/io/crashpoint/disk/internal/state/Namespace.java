package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of directory entries, in an array sorted by slot. A change copies the array and
 * shares its elements, which is cheap even for a directory of a thousand files.
 */
public final class Namespace {
  public static final int ROOT_INODE = 0;
  public static final String ROOT_PATH = ".";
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

  /** Returns the namespace after those of {@code operations} whose indexes are selected. */
  Namespace applyOperations(List<Operation> operations, IntPredicate isSelected) {
    Namespace result = this;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (isSelected.test(index)) {
        if (operation.removed() != null) {
          result = result.removeEntry(operation.removed());
        }
        if (operation.added() != null) {
          result = result.replaceEntry(operation.added(), operation.inode());
        }
      }
    }
    return result;
  }

  private Namespace replaceEntry(Slot slot, int inode) {
    int position = findPosition(slot.inode(), slot.name());
    int tailStart = hasSlotAt(position, slot) ? position + 1 : position;
    Entry[] result = Arrays.copyOf(entries, position + 1 + entries.length - tailStart);
    result[position] = new Entry(slot, inode);
    System.arraycopy(entries, tailStart, result, position + 1, entries.length - tailStart);
    return new Namespace(result);
  }

  private Namespace removeEntry(Slot slot) {
    int position = findPosition(slot.inode(), slot.name());
    if (!hasSlotAt(position, slot)) {
      return this;
    }
    Entry[] result = Arrays.copyOf(entries, entries.length - 1);
    System.arraycopy(entries, position + 1, result, position, result.length - position);
    return new Namespace(result);
  }

  private boolean hasSlotAt(int position, Slot slot) {
    return position < entries.length && entries[position].slot.equals(slot);
  }

  /** Returns the position of the first entry that is not before the given slot. */
  private int findPosition(int directory, String name) {
    int low = 0;
    int high = entries.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      Slot slot = entries[middle].slot;
      if (slot.inode() == directory ? slot.name().compareTo(name) < 0 : slot.inode() < directory) {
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
    for (int position = findPosition(directory, "");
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
