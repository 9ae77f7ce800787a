package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.util.function.Consumer;

/** The Raft target with one mistake of an adapter. */
public abstract class FlawedAdapter extends ForwardingTarget {
  public static final class UndecodedVote extends FlawedAdapter {
    public UndecodedVote() throws ReflectiveOperationException {}

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      return super.startNode(
          interceptCalls(
              NodeEnvironment.class,
              environment,
              "sendMessage",
              arguments -> {
                if (arguments[2] instanceof Message message
                    && message.kind() == Message.Kind.VOTE_RESPONSE) {
                  arguments[2] = new Message(message.kind(), message.term(), 0, 0, false);
                }
              }));
    }
  }

  public static final class MissingStop extends FlawedAdapter {
    public MissingStop() throws ReflectiveOperationException {}

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      return interceptCalls(
          TargetNode.class,
          super.startNode(environment),
          "stopNode",
          arguments -> {
            throw new UnsupportedOperationException();
          });
    }
  }

  public static final class HostNameInPath extends FlawedAdapter {
    public HostNameInPath() throws ReflectiveOperationException {}

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      String hostName = "host" + "x".repeat(environment.getNodeId());
      Files.writeString(environment.getDataDirectory().resolve(hostName), "");
      return super.startNode(environment);
    }

    @Override
    public String getFileRole(String path) {
      return path.startsWith("host") ? path : super.getFileRole(path);
    }
  }

  FlawedAdapter() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  private static <T> T interceptCalls(
      Class<T> type, T delegate, String methodName, Consumer<Object[]> interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals(methodName)) {
                interceptor.accept(arguments);
              }
              try {
                return method.invoke(delegate, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            }));
  }
}
