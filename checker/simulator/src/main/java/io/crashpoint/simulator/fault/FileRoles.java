package io.crashpoint.simulator.fault;

import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.target.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Maps paths to the roles that the target declares. */
public final class FileRoles {
  /**
   * A role and its {@link CallAddress#hashRole}. {@code index} numbers the distinct hashes from 0.
   */
  public record Role(String name, int hash, int index) {}

  private final Target target;
  private final Map<String, Role> rolesByPath = new HashMap<>();
  private final Map<String, Role> rolesByName = new HashMap<>();

  /** Addresses compare roles by hash, so roles with one hash must number their calls together. */
  private final Map<Integer, Integer> indexesByHash = new HashMap<>();

  private final ToLongFunction<String> hashFunction = this::getRoleHash;

  public FileRoles(Target target) {
    this.target = target;
  }

  public long getRoleHash(String path) {
    return getRole(path).hash();
  }

  /**
   * Returns {@link #getRoleHash} as the same instance each time, which lets a disk cache results.
   */
  public ToLongFunction<String> getHashFunction() {
    return hashFunction;
  }

  public Role getRole(String path) {
    Role role = rolesByPath.get(path);
    if (role == null) {
      String name = path.equals(".") ? "data-directory" : target.getFileRole(path);
      role = getRoleByName(name);
      rolesByPath.put(path, role);
    }
    return role;
  }

  /** Returns the role that the adapter declared for {@code call}, or else that of its path. */
  public Role getRole(StorageCall call, @Nullable String declaredRole) {
    return declaredRole == null ? getRole(call.path()) : getRoleByName(declaredRole);
  }

  public Role getRoleByName(String name) {
    Role role = rolesByName.get(name);
    if (role == null) {
      int hash = CallAddress.hashRole(name);
      role = new Role(name, hash, indexesByHash.computeIfAbsent(hash, key -> indexesByHash.size()));
      rolesByName.put(name, role);
    }
    return role;
  }

  /** Returns those of {@code effects} whose files {@code masks} treat as synced. */
  public List<LostEffect> selectSyncedEffects(List<LostEffect> effects, List<Mask> masks) {
    return effects.stream()
        .filter(effect -> masks.contains(Mask.createSyncedFiles(getRole(effect.path()).name())))
        .toList();
  }
}
