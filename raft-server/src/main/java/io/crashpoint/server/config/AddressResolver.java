package io.crashpoint.server.config;

import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes' addresses. They follow edits of {@code cluster.json} without a restart. */
public final class AddressResolver {
  private static final Logger LOG = LoggerFactory.getLogger(AddressResolver.class);

  private final ClusterDirectory directory;
  private volatile SortedMap<Integer, NodeAddress> addresses;
  private String lastError = "";

  public AddressResolver(ClusterDirectory directory, ClusterConfig config) {
    this.directory = directory;
    addresses = config.getAddresses();
  }

  public @Nullable NodeAddress findAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  public SortedMap<Integer, NodeAddress> getAddresses() {
    return addresses;
  }

  /** Reads the file again; keeps the previous addresses if it is invalid. */
  public void reloadAddresses() {
    try {
      addresses = directory.readConfig().getAddresses();
      lastError = "";
    } catch (IOException | IllegalArgumentException exception) {
      if (!lastError.equals(exception.toString())) {
        lastError = exception.toString();
        LOG.warn("keeping the previous addresses: {}", lastError);
      }
    }
  }
}
