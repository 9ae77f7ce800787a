package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.InodeState;
import java.nio.ByteBuffer;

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

  public Content applyTo(Content content) {
    byte[] bytes = new byte[(int) (range.end() - range.start())];
    if (isBitFlip) {
      content.readBytes(range.start(), 1, ByteBuffer.wrap(bytes));
      bytes[0] = (byte) (bytes[0] ^ (1 << (range.start() % Byte.SIZE)));
    }
    return content.writeBytes(range.start(), bytes);
  }
}
