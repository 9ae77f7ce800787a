package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Range;
import org.jspecify.annotations.Nullable;

/**
 * Damage that a file holds. A library can tell it from a torn write only by the batch that follows
 * it, so the damage is undone when that batch may be removed.
 *
 * @param original the content before the damage
 * @param laterBatchOffset the start of the file's last synced batch at that time
 */
public record DamageRecord(
    Range range, Content original, long laterBatchOffset, @Nullable DamageRecord previous) {

  /** Returns {@code content} without this damage and all earlier damage. */
  Content restoreContent(Content content) {
    Content restored = content.copyRange(original, range.start(), range.end());
    return previous == null ? restored : previous.restoreContent(restored);
  }
}
