package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.trace.Event;

/** A node's disk between incarnations: the image of its next start, and older copies. */
final class NodeDisk {
  private DiskImage image = DiskImage.EMPTY;
  private DiskImage currentStartImage = DiskImage.EMPTY;
  private DiskImage previousStartImage = DiskImage.EMPTY;
  private Event.DiskOrigin origin = Event.DiskOrigin.RETAINED;
  private boolean replaced;

  /** Sets the image of the node's first start. */
  void setFormattedImage(DiskImage formatted) {
    image = formatted;
    currentStartImage = formatted;
  }

  /** Sets the image that an incarnation left. */
  void setImage(DiskImage value) {
    image = value;
  }

  void replaceImage(DiskImage replacement) {
    image = replacement;
    origin = Event.DiskOrigin.REPLACED;
    replaced = true;
  }

  /** Records that an incarnation starts on the image, and returns the image's origin. */
  Event.DiskOrigin recordStart() {
    Event.DiskOrigin startOrigin = origin;
    origin = Event.DiskOrigin.RETAINED;
    previousStartImage = currentStartImage;
    currentStartImage = image;
    return startOrigin;
  }

  DiskImage getImage() {
    return image;
  }

  /** Returns the image on which the latest incarnation started. */
  DiskImage getCurrentStartImage() {
    return currentStartImage;
  }

  /** Returns the image on which the incarnation before the latest started, if there was one. */
  DiskImage getPreviousStartImage() {
    return previousStartImage;
  }

  boolean wasReplaced() {
    return replaced;
  }
}
