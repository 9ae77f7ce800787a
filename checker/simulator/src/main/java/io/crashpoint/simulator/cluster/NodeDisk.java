package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.trace.Event;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's disk between incarnations: the image of its next start, and older copies. */
final class NodeDisk {
  private DiskImage image = DiskImage.EMPTY;
  private DiskImage currentStartImage = DiskImage.EMPTY;
  private DiskImage previousStartImage = DiskImage.EMPTY;
  private Event.DiskOrigin origin = Event.DiskOrigin.RETAINED;
  private @Nullable DiskImage copy;
  private boolean formatted;
  private int replacementCount;
  private boolean startedOnReplacement;

  /** Sets the image of the node's first start. */
  void setFormattedImage(DiskImage firstImage) {
    image = firstImage;
    currentStartImage = firstImage;
    formatted = true;
  }

  boolean isFormatted() {
    return formatted;
  }

  /** Records that the node's first start is in a restored cluster. */
  void markRestored() {
    origin = Event.DiskOrigin.RESTORED;
  }

  /** Sets the image that an incarnation left. */
  void setImage(DiskImage value) {
    image = value;
  }

  void replaceImage(DiskImage replacement, Event.DiskOrigin replacementOrigin) {
    image = replacement;
    origin = replacementOrigin;
    replacementCount++;
  }

  /** Records that an incarnation starts on the image, and returns the image's origin. */
  Event.DiskOrigin recordStart() {
    Event.DiskOrigin startOrigin = origin;
    startedOnReplacement =
        origin != Event.DiskOrigin.RETAINED && origin != Event.DiskOrigin.RESTORED;
    origin = Event.DiskOrigin.RETAINED;
    previousStartImage = currentStartImage;
    currentStartImage = image;
    return startOrigin;
  }

  DiskImage getImage() {
    return image;
  }

  void setCopy(DiskImage value) {
    copy = value;
  }

  /** Returns the latest copy, or else the image on which the latest incarnation started. */
  DiskImage getLatestCopy() {
    return Objects.requireNonNullElse(copy, currentStartImage);
  }

  /** Returns the image on which the incarnation before the latest started, if there was one. */
  DiskImage getPreviousStartImage() {
    return previousStartImage;
  }

  /** Returns whether the latest incarnation is the first on a replaced disk. */
  boolean hasStartedOnReplacement() {
    return startedOnReplacement;
  }

  int getReplacementCount() {
    return replacementCount;
  }
}
