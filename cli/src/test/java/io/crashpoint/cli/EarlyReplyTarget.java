package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Raft target, whose leader acknowledges a command at its commit, before any node applies it.
 */
public final class EarlyReplyTarget extends ForwardingTarget {
  private interface Interceptor {
    Object interceptCall(Method method, Object[] arguments) throws Throwable;
  }

  private static final class IgnoredCallback implements OperationCallback {
    @Override
    public void onSuccess(long index) {}

    @Override
    public void onFailure() {}
  }

  public EarlyReplyTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    Map<Long, OperationCallback> callbacksByHash = new HashMap<>();
    TreeMap<Long, OperationCallback> callbacksByIndex = new TreeMap<>();
    NodeObserver observer =
        createProxy(
            NodeObserver.class,
            (method, arguments) -> {
              Object result = method.invoke(environment.getObserver(), arguments);
              if (arguments[0] instanceof Event.EntryAppended appended
                  && callbacksByHash.containsKey(appended.entry().commandHash())) {
                callbacksByIndex.put(
                    appended.entry().index(),
                    callbacksByHash.remove(appended.entry().commandHash()));
              } else if (arguments[0] instanceof Event.Committed committed) {
                Map<Long, OperationCallback> saved =
                    callbacksByIndex.headMap(committed.index(), true);
                saved.forEach((index, callback) -> callback.onSuccess(index));
                saved.clear();
              } else if (arguments[0] instanceof Event.SteppedDown) {
                callbacksByIndex.clear();
              }
              return result;
            });
    TargetNode node =
        super.startNode(
            createProxy(
                NodeEnvironment.class,
                (method, arguments) ->
                    method.getName().equals("getObserver")
                        ? observer
                        : method.invoke(environment, arguments)));
    return createProxy(
        TargetNode.class,
        (method, arguments) -> {
          if (method.getName().equals("proposeCommand")) {
            callbacksByHash.put(
                Digests.hashCommand((byte[]) arguments[0]), (OperationCallback) arguments[1]);
            arguments[1] = new IgnoredCallback();
          }
          return method.invoke(node, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return interceptor.interceptCall(method, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            }));
  }
}
