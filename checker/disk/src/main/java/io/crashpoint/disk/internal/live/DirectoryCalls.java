package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.MappedBuffers;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.state.Attributes;
import io.crashpoint.disk.internal.state.Operation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The system calls that take a path. A mutation that is rejected, such as deleting a missing file,
 * changes nothing and does not reach the interceptor.
 */
public final class DirectoryCalls {
  public static final String NOT_A_DIRECTORY = "Not a directory";

  private static final int MAXIMUM_NAME_BYTES = 255;

  private final Volume volume;
  private final CallGate gate;

  public DirectoryCalls(Volume volume) {
    this.volume = volume;
    gate = volume.getGate();
  }

  public Executor getDefaultExecutor() {
    return volume.defaultExecutor;
  }

  public MappedBuffers getMappedBuffers() {
    return volume.getMappingTable();
  }

  /** Resolves {@code path} from the root; all names but the last must be directories. */
  public Location resolvePath(PathName path) throws IOException {
    gate.checkNotFenced();
    PathName prefix = path.getPrefix();
    if (prefix == null) {
      return new Location(path, volume.root, ".", volume.root);
    }
    Inode directory = resolveDirectory(prefix, path);
    return new Location(
        path, directory, path.getLastName(), lookUpName(directory, path.getLastName(), path));
  }

  private Inode resolveDirectory(PathName directory, PathName path) throws IOException {
    PathName prefix = directory.getPrefix();
    Inode inode =
        prefix == null
            ? volume.root
            : lookUpName(resolveDirectory(prefix, path), directory.getLastName(), path);
    if (inode == null) {
      throw new NoSuchFileException(path.toString());
    } else if (!inode.isDirectory()) {
      throw new FileSystemException(path.toString(), null, NOT_A_DIRECTORY);
    }
    return inode;
  }

  private static @Nullable Inode lookUpName(Inode directory, String name, PathName path)
      throws IOException {
    if (isTooLong(name)) {
      throw new FileSystemException(path.toString(), null, "File name too long");
    }
    if (name.length() <= 2 && (name.equals(".") || name.equals(".."))) {
      return name.length() == 1 || directory.parent == null ? directory : directory.parent;
    }
    return directory.findChild(name);
  }

  public CallGate getGate() {
    return gate;
  }

  /** Returns whether {@code path} leads from the root to an entry; "." and ".." never do. */
  public boolean hasEntry(PathName path) {
    return peekInode(path) != null && !gate.isFenced();
  }

  /** Like {@link #hasEntry}, for a directory only. */
  public boolean hasDirectory(PathName path) {
    Inode inode = peekInode(path);
    return inode != null && inode.isDirectory() && !gate.isFenced();
  }

  private @Nullable Inode peekInode(PathName path) {
    PathName prefix = path.getPrefix();
    if (prefix == null) {
      return volume.root;
    }
    Inode directory = peekInode(prefix);
    return directory == null ? null : directory.findChild(path.getLastName());
  }

  /** A UTF-16 unit takes at most 3 bytes in UTF-8, so a short name needs no encoding. */
  private static boolean isTooLong(String name) {
    return 3 * name.length() > MAXIMUM_NAME_BYTES
        && name.getBytes(StandardCharsets.UTF_8).length > MAXIMUM_NAME_BYTES;
  }

  /** Makes the call of {@link #statInode}, and accepts a missing file. */
  public void admitStat(Location location) throws IOException {
    gate.admitPathCall(CallKind.STAT, location);
  }

  public Inode statInode(Location location) throws IOException {
    admitStat(location);
    return location.requireInode();
  }

  public void updateAttributes(Location location, UnaryOperator<Attributes> update)
      throws IOException {
    Inode inode = statInode(location);
    Attributes attributes = update.apply(inode.getAttributes());
    inode.modifiedMillis = attributes.modifiedMillis();
    volume.updateInode(inode, inode.state.replaceAttributes(attributes));
  }

  /** Returns the names in a directory, in an order that depends only on the names. */
  public List<String> listNames(Location location) throws IOException {
    gate.admitPathCall(CallKind.LIST, location);
    Inode directory = location.requireInode();
    if (!directory.isDirectory()) {
      throw new NotDirectoryException(location.text());
    }
    List<HashedName> hashedNames = new ArrayList<>();
    for (String name : directory.readNames()) {
      hashedNames.add(new HashedName(Hashes.hashText(name), name));
    }
    Collections.sort(hashedNames);
    List<String> names = new ArrayList<>(hashedNames.size());
    for (HashedName hashedName : hashedNames) {
      names.add(hashedName.name);
    }
    return names;
  }

  /** Returns the descriptor that the call of {@link #listNames} has opened. */
  public OpenFile openListedDirectory(Location location) throws IOException {
    return new OpenFile(volume, location.requireInode());
  }

  private record HashedName(long hash, String name) implements Comparable<HashedName> {
    @Override
    public int compareTo(HashedName other) {
      return hash != other.hash ? Long.compare(hash, other.hash) : name.compareTo(other.name);
    }
  }

  public OpenFile openFile(Location location) throws IOException {
    gate.admitPathCall(CallKind.OPEN, location);
    return new OpenFile(volume, location.requireInode());
  }

  public OpenFile createFile(Location location, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    return new OpenFile(volume, createInode(location, CallKind.CREATE, permissions));
  }

  public void createDirectory(Location location, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    createInode(location, CallKind.CREATE_DIRECTORY, permissions);
  }

  private Inode createInode(
      Location location, CallKind kind, @Nullable Set<PosixFilePermission> permissions)
      throws IOException {
    if (location.inode() != null) {
      throw new FileAlreadyExistsException(location.text());
    }
    StorageCall call = gate.admitPathCall(kind, location);
    Inode inode = volume.createInode(kind == CallKind.CREATE_DIRECTORY, permissions);
    volume.updateModificationTime(inode);
    addName(call, location, inode);
    return inode;
  }

  /** Gives the file at {@code existing} the further name {@code link}. */
  public void createLink(Location link, Location existing) throws IOException {
    Inode inode = existing.requireInode();
    if (link.inode() != null) {
      throw new FileAlreadyExistsException(link.text(), existing.text(), null);
    } else if (inode.isDirectory()) {
      throw new FileSystemException(link.text(), existing.text(), "Operation not permitted");
    }
    StorageCall call = new StorageCall(CallKind.LINK, link.getPath(), existing.getPath(), 0, 0);
    addName(gate.admitPathCall(call, link, existing), link, inode);
  }

  private void addName(StorageCall call, Location location, Inode inode) {
    location.directory().addChild(location.name(), inode, call.path());
    volume.updateModificationTime(location.directory());
    long transaction = volume.getNextTransaction();
    volume.addOperation(
        new Operation(call, transaction, inode.id, null, location.getSlot(), null, List.of()));
  }

  /** Returns the free space, which makes the read set depend on every name and size. */
  public long statFreeBytes() throws IOException {
    gate.admitCall(CallKind.STAT, volume.root.path);
    if (volume.isCapacityLimited()) {
      gate.recordLimitedFreeSpace();
    }
    for (Inode inode : volume.inodes) {
      if (inode.isDirectory()) {
        inode.readNames();
      } else {
        inode.readSize();
      }
    }
    return volume.countFreeBytes();
  }

  public void deleteEntry(Location location) throws IOException {
    Inode inode = location.requireInode();
    checkRemovable(location, inode);
    StorageCall call = gate.admitPathCall(CallKind.DELETE, location);
    location.directory().children.remove(location.name());
    volume.updateModificationTime(location.directory());
    volume.removeName(inode, call.path());
    long transaction = volume.getNextTransaction();
    volume.addOperation(
        new Operation(call, transaction, inode.id, location.getSlot(), null, inode.id, List.of()));
  }

  private static void checkRemovable(Location location, Inode inode) throws IOException {
    if (location.isAlias()) {
      throw new FileSystemException(location.text(), null, "Invalid argument");
    } else if (inode.isDirectory() && !inode.readNames().isEmpty()) {
      throw new DirectoryNotEmptyException(location.text());
    }
  }

  /** Renames atomically, replacing the target if it exists. */
  public void renameEntry(Location source, Location target) throws IOException {
    Inode inode = source.requireInode();
    Inode replaced = target.inode();
    if (inode == replaced) {
      return;
    }
    List<Integer> ancestors = target.directory().listAncestorIds();
    String error = null;
    if (source.isAlias() || target.isAlias() || ancestors.contains(inode.id)) {
      error = "Invalid argument";
    } else if (replaced != null
        && replaced.isDirectory()
        && source.directory().listAncestorIds().contains(replaced.id)) {
      error = "Directory not empty";
    } else if (replaced != null && replaced.isDirectory() != inode.isDirectory()) {
      error = inode.isDirectory() ? NOT_A_DIRECTORY : "Is a directory";
    } else if (replaced != null && replaced.isDirectory() && !replaced.readNames().isEmpty()) {
      error = "Directory not empty";
    }
    if (error != null) {
      throw new FileSystemException(source.text(), target.text(), error);
    }
    String targetPath = target.getPath();
    StorageCall call =
        gate.admitPathCall(
            new StorageCall(CallKind.RENAME, source.getPath(), targetPath, 0, 0), source, target);

    source.directory().children.remove(source.name());
    target.directory().children.put(target.name(), inode);
    inode.moveTo(target.directory(), targetPath);
    volume.updateModificationTime(source.directory());
    volume.updateModificationTime(target.directory());
    if (replaced != null) {
      volume.removeName(replaced, targetPath);
    }
    volume.updateInode(inode, inode.state.recordRename());
    journalRename(call, source, target, ancestors);
  }

  private void journalRename(
      StorageCall call, Location source, Location target, List<Integer> ancestors)
      throws IOException {
    Inode inode = source.requireInode();
    Integer replacedId = target.inode() == null ? null : target.inode().id;
    long transaction = volume.getNextTransaction();
    boolean isMove = source.directory() != target.directory();
    if (isMove && !inode.isDirectory()) {
      volume.addOperation(
          new Operation(
              call, transaction, inode.id, null, target.getSlot(), replacedId, List.of()));
      volume.addOperation(
          new Operation(call, transaction, inode.id, source.getSlot(), null, null, ancestors));
    } else {
      List<Integer> required = isMove ? ancestors : List.of();
      volume.addOperation(
          new Operation(
              call,
              transaction,
              inode.id,
              source.getSlot(),
              target.getSlot(),
              replacedId,
              required));
    }
  }
}
