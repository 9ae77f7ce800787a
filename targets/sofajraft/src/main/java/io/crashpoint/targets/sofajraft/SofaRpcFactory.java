package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the Bolt transport. The library loads it as a service. */
@SPI(priority = 100)
public final class SofaRpcFactory implements RaftRpcFactory {
  /** Each incarnation has its own static fields, so this is the calling node's client. */
  private static @Nullable RpcClient client;

  static void registerClient(RpcClient nodeClient) {
    client = nodeClient;
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  /** The signature in release 1.3.1. */
  public void registerProtobufSerializer(String className) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return Objects.requireNonNull(client);
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("the adapter creates the server of " + endpoint);
  }
}
