package io.crashpoint.disk.internal.nio;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** The basic attribute view, in which only the modification time can be set. */
record SimulatedAttributeView(SimulatedProvider provider, Path path)
    implements BasicFileAttributeView {
  @Override
  public String name() {
    return "basic";
  }

  @Override
  public BasicFileAttributes readAttributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }

  @Override
  public void setTimes(
      @Nullable FileTime modified, @Nullable FileTime accessed, @Nullable FileTime created)
      throws IOException {
    if (accessed != null || created != null) {
      throw Unsupported.createException("setTimes with an access or creation time");
    } else if (modified != null) {
      provider.statInode(path).setModifiedMillis(modified.toMillis());
    }
  }
}
