package io.crashpoint.targets.ratis.grpc;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.TaskExecutor;
import java.lang.reflect.Proxy;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Creates endpoints that send no message and run no timer. */
final class StubEndpoints {
  private StubEndpoints() {}

  static GrpcEndpoint createEndpoint() {
    NodeEnvironment environment =
        createStub(
            NodeEnvironment.class,
            new Random(0),
            new NodeSettings(100, 10, 1, 0, new TreeMap<>()),
            createStub(TaskExecutor.class));
    return GrpcEndpoint.createInstance(environment, createStub(GrpcEndpoint.CallObserver.class));
  }

  /** Each method of the stub returns the first of {@code results} with its return type, or null. */
  private static <T> T createStub(Class<T> type, Object... results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                Stream.of(results)
                    .filter(method.getReturnType()::isInstance)
                    .findFirst()
                    .orElse(null)));
  }
}
