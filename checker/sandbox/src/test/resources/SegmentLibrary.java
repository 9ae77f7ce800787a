package io.crashpoint.sandbox.fixture;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Uses mapped segments, which need Java 22. */
public final class SegmentLibrary {
  /** Stores into two pages, and syncs only the first. */
  public static List<Object> useSegment(Path file, String arenaFactory) throws Exception {
    Arena arena = (Arena) Arena.class.getMethod(arenaFactory).invoke(null);
    MemorySegment segment = mapFile(file, arena);
    segment.set(ValueLayout.JAVA_LONG, 4, -1);
    segment.asSlice(20, 4).fill((byte) 7);
    MemorySegment.copy(MemorySegment.ofArray(new byte[] {1, 2}), 0, segment, 30, 2);
    segment.asByteBuffer().put(40, (byte) 3);
    segment.setString(5000, "text");
    ValueLayout.JAVA_INT.varHandle().set(segment, 48L, 9);
    Runnable force = segment.asSlice(0, 100)::force;
    force.run();
    segment.load();

    List<Object> results = new ArrayList<>();
    results.add(List.of(segment.isMapped(), arena.allocate(8).isMapped(), segment.byteSize()));
    for (Runnable call : List.of(arena::close, force, MemorySegment.ofArray(new int[1])::force)) {
      try {
        call.run();
        results.add("returned");
      } catch (RuntimeException exception) {
        results.add(exception.toString());
      }
    }
    results.add(Arrays.hashCode(Files.readAllBytes(file)));
    return results;
  }

  private static MemorySegment mapFile(Path file, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 4, 8000, arena);
    }
  }
}
