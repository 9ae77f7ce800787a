package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.InodeState;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Damage to synced bytes of one file: an inverted bit, or zeros. */
public record Damage(int inode, Range range, boolean isBitFlip) {
  public static Damage chooseDamage(InodeState file, long seed, boolean isBitFlip) {
    long limit = file.getDamageableSize();
    long offset = Math.floorMod(Hashes.combineHashes(seed, limit), limit);
    long sector = Range.alignDown(offset, Range.SECTOR_SIZE);
    Range range =
        isBitFlip
            ? new Range(offset, offset + 1)
            : new Range(sector, Math.min(limit, sector + Range.SECTOR_SIZE));
    return new Damage(file.id(), range, isBitFlip);
  }

  /** Returns the fully synced {@code file} with this damage, or itself if no byte changes. */
  public InodeState applyTo(InodeState file) {
    byte[] bytes = new byte[(int) (range.end() - range.start())];
    file.durable().readBytes(range.start(), bytes.length, ByteBuffer.wrap(bytes));
    byte[] damaged = new byte[bytes.length];
    if (isBitFlip) {
      damaged[0] = (byte) (bytes[0] ^ (1 << (range.start() % Byte.SIZE)));
    }
    return Arrays.equals(bytes, damaged) ? file : file.addDamage(range, damaged);
  }
}
