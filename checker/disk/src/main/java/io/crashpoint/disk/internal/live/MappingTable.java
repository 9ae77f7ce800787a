package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.MappedBuffers;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.InodeState;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The mappings of one volume, which it keeps coherent with their files in both directions. */
public final class MappingTable implements MappedBuffers {
  /** A larger file is often read through many read-only mappings, which are never unmapped. */
  private static final long MAX_PINNED_FILE_BYTES = 32 << 20;

  /** Direct buffers fill no heap, so the JVM would not collect them before its limit. */
  private static final long COLLECTION_INTERVAL_BYTES = 256 << 20;

  private static final String FAULT_MESSAGE =
      "a fault occurred in an unsafe memory access operation";

  private final List<Mapping> mappings = new ArrayList<>();
  private final CallGate gate;
  private long uncollectedBytes;

  private record View(Mapping mapping, Range range) {}

  MappingTable(CallGate gate) {
    this.gate = gate;
  }

  /**
   * Maps the bytes at {@code start}, which {@code memory} holds. A range within a mapping shares
   * its memory.
   */
  ByteBuffer addMapping(OpenFile file, long start, ByteBuffer memory, boolean isWritable) {
    // A library may leave the unmapping to the garbage collector, which can then free these.
    mappings.stream().filter(Mapping::isImmutable).toList().forEach(this::removeMapping);
    if (!needsPinning(file.getInode(), isWritable)) {
      return addUnpinnedMapping(file, start, memory);
    }
    Range range = new Range(start, start + memory.capacity());
    Mapping mapping =
        file.getInode().mappings.stream()
            .filter(Mapping::isPinned)
            .filter(other -> other.range.start() <= start && range.end() <= other.range.end())
            .findFirst()
            .orElse(null);
    if (mapping == null) {
      mapping = createMapping(file, start, memory, /* isPinned= */ true);
    }
    mapping.referenceCount++;
    // A slice has no cleaner, so the library cannot free memory that the table still reads.
    ByteBuffer buffer = mapping.sliceMemory(range);
    if (!isWritable) {
      return buffer.asReadOnlyBuffer();
    }
    mapping.allowStores();
    return buffer;
  }

  private static boolean needsPinning(Inode inode, boolean isWritable) {
    return isWritable
        || inode.peekSize() <= MAX_PINNED_FILE_BYTES
        || inode.mappings.stream().anyMatch(Mapping::isPinned);
  }

  /**
   * Allocates the memory of a mapping, at the page offset of {@code start}. That takes a slice,
   * which neither a weak reference nor the library's cleaner can work with, so only pinned memory
   * is aligned.
   */
  static ByteBuffer allocateMemory(Inode inode, FileChannel.MapMode mode, long start, int size) {
    if (mode == FileChannel.MapMode.PRIVATE
        || !needsPinning(inode, mode == FileChannel.MapMode.READ_WRITE)
        || size > Integer.MAX_VALUE - Range.BLOCK_SIZE) {
      return ByteBuffer.allocateDirect(size);
    }
    ByteBuffer memory = ByteBuffer.allocateDirect(size + Range.BLOCK_SIZE);
    return memory.slice(
        Math.floorMod(start - memory.alignmentOffset(0, Range.BLOCK_SIZE), Range.BLOCK_SIZE), size);
  }

  private ByteBuffer addUnpinnedMapping(OpenFile file, long start, ByteBuffer memory) {
    createMapping(file, start, memory, /* isPinned= */ false);
    uncollectedBytes += memory.capacity();
    if (uncollectedBytes > COLLECTION_INTERVAL_BYTES) {
      uncollectedBytes = 0;
      System.gc();
    }
    return memory.asReadOnlyBuffer();
  }

  private Mapping createMapping(OpenFile file, long start, ByteBuffer memory, boolean isPinned) {
    Mapping mapping = new Mapping(file.duplicateHandle(), start, memory, isPinned);
    mappings.add(mapping);
    file.getInode().mappings.add(mapping);
    return mapping;
  }

  private @Nullable View findView(ByteBuffer buffer) {
    for (int index = mappings.size() - 1; index >= 0 && buffer.isDirect(); index--) {
      Range range = mappings.get(index).locateView(buffer);
      if (range != null) {
        return new View(mappings.get(index), range);
      }
    }
    return null;
  }

  /** A buffer of another element type does not reveal its address, so it may be any mapping. */
  private List<View> listCandidates(Buffer buffer) {
    if (mappings.isEmpty() || gate.isFenced()) {
      return List.of();
    } else if (buffer instanceof ByteBuffer bytes) {
      View view = findView(bytes);
      return view == null ? List.of() : List.of(view);
    }
    return mappings.stream().map(mapping -> new View(mapping, mapping.range)).toList();
  }

  /** Returns whether a byte of the range lies in a page beyond the end of its mapped file. */
  boolean isBeyondFile(ByteBuffer buffer, int index, int length) {
    // A range outside the buffer gets the exception of the access itself.
    if (length <= 0 || index < 0 || length > buffer.limit() - index || gate.isFenced()) {
      return false;
    }
    View view = hasTruncatedMapping() ? findView(buffer) : null;
    return view != null && view.range.start() + index + length > view.mapping.getAccessibleEnd();
  }

  private boolean hasTruncatedMapping() {
    for (int index = 0; index < mappings.size(); index++) {
      if (mappings.get(index).range.end() > mappings.get(index).getAccessibleEnd()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void checkAccess(ByteBuffer buffer, int index, int length) {
    if (isBeyondFile(buffer, index, length)) {
      throw new InternalError(FAULT_MESSAGE);
    }
  }

  @Override
  public void beginStore(Buffer buffer) {
    listCandidates(buffer).forEach(view -> flushStores(view.mapping, view.range));
  }

  @Override
  public void endStore(Buffer buffer, int index, int length) {
    for (View view : listCandidates(buffer)) {
      Mapping mapping = view.mapping;
      mapping.isStoring = true;
      try {
        Range stored = new Range(view.range.start() + index, view.range.start() + index + length);
        Range candidates = length == 0 ? view.range : stored.clipTo(view.range);
        for (Range page : mapping.listChangedPages(candidates)) {
          mapping.file.storePage(page, mapping.findChangedSpan(page), mapping.sliceMemory(page));
        }
        // A store that changes no byte still makes its page dirty.
        for (Range page : mapping.listDiscardedPages(stored)) {
          mapping.file.storePage(page, stored.clipTo(page), mapping.sliceMemory(page));
        }
      } catch (IOException e) {
        mapping.listChangedPages(view.range).forEach(mapping::undoStores);
        throw new InternalError(FAULT_MESSAGE, e);
      } finally {
        mapping.isStoring = false;
      }
    }
  }

  @Override
  public void forceRange(ByteBuffer buffer, int index, int length) throws IOException {
    View view = findView(buffer);
    if (view != null) {
      Objects.checkFromIndexSize(index, length, buffer.capacity());
      long start = Range.alignDown(view.range.start() + index, Range.BLOCK_SIZE);
      long end = Range.alignUp(view.range.start() + index + length, Range.BLOCK_SIZE);
      if (start < end) {
        view.mapping.file.syncRange(new Range(start, end), false);
      }
    }
  }

  @Override
  public boolean unmapBuffer(ByteBuffer buffer) {
    View view = findView(buffer);
    if (view != null && !gate.isFenced() && --view.mapping.referenceCount == 0) {
      removeMapping(view.mapping);
    }
    // A read-only buffer may be of an immutable mapping that has been removed.
    return view != null || buffer.isReadOnly();
  }

  @Override
  public boolean isMapped(ByteBuffer buffer) {
    return findView(buffer) != null;
  }

  private void removeMapping(Mapping mapping) {
    flushStores(mapping, mapping.range);
    mappings.remove(mapping);
    mapping.file.getInode().mappings.remove(mapping);
    mapping.file.closeFile();
  }

  /** Writes the stores of every mapping to its file, without a storage call. */
  public void flushStores() {
    if (!gate.isFenced()) {
      mappings.forEach(mapping -> flushStores(mapping, mapping.range));
    }
  }

  static void flushStores(Mapping mapping, Range part) {
    if (!mapping.isStoring) {
      for (Range page : mapping.listChangedPages(part)) {
        mapping.file.storeBytes(
            page.start(), page.end(), mapping.findChangedRun(page), mapping.sliceMemory(page));
      }
    }
  }

  /** Returns whether a buffer may hold stores that the volume's version does not count. */
  @Override
  public boolean canHoldStores() {
    return !mappings.isEmpty() && !gate.isFenced();
  }

  /**
   * Returns the state of {@code inode} with its mappings' stores. A capture must change nothing.
   */
  InodeState captureInode(Inode inode, long transaction) {
    InodeState state = inode.getStateWithTime();
    for (Mapping mapping : inode.mappings) {
      if (mapping.isStoring || gate.isFenced()) {
        continue;
      }
      for (Range page : mapping.listChangedPages(mapping.range)) {
        byte[] bytes = new byte[(int) (page.end() - page.start())];
        state.visible().readBytes(page.start(), bytes.length, ByteBuffer.wrap(bytes));
        mapping.copyStores(page, bytes);
        state =
            state.addWrite(
                state.visible().writeBytes(page.start(), bytes),
                page.start(),
                page.end(),
                transaction,
                mapping.findChangedRun(page));
      }
    }
    return state;
  }
}
