package io.crashpoint.junit;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.TargetNode;
import io.crashpoint.targets.raft.RaftTarget;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The adapter of the Raft library, each with one mistake that an adapter's author may make. */
public final class FaultyAdapters {
  private FaultyAdapters() {}

  /** Forwards every call, and lets a subclass alter what the adapter reports. */
  public abstract static class Base extends ForwardingTarget {
    Base() {
      super(new RaftTarget());
    }

    boolean isReported(Event.Claim claim) {
      return true;
    }

    RecoveredState alterState(RecoveredState state) {
      return state;
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      NodeObserver observer =
          createProxy(
              NodeObserver.class,
              (proxy, method, arguments) -> {
                if (arguments[0] instanceof RecoveredState state) {
                  return method.invoke(environment.getObserver(), alterState(state));
                }
                return arguments[0] instanceof Event.Claim claim && !isReported(claim)
                    ? null
                    : method.invoke(environment.getObserver(), arguments);
              });
      return super.startNode(
          createProxy(
              NodeEnvironment.class,
              (proxy, method, arguments) ->
                  method.getName().equals("getObserver")
                      ? observer
                      : method.invoke(environment, arguments)));
    }

    static RecoveredState replaceVote(RecoveredState state, int votedFor) {
      return new RecoveredState(
          state.term(),
          votedFor,
          state.snapshot(),
          state.logStartIndex(),
          state.entries(),
          state.lastIndex(),
          state.lastTerm(),
          state.commitIndex(),
          state.configuration(),
          state.state());
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
      return type.cast(
          Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
  }

  public static final class NoDurabilityNotice extends Base {
    @Override
    boolean isReported(Event.Claim claim) {
      return !(claim instanceof Event.LogDurable);
    }
  }

  public static final class FailedStart extends Base {
    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      throw new IOException("no serializer");
    }
  }

  public static final class NoSnapshotNotice extends Base {
    @Override
    boolean isReported(Event.Claim claim) {
      return !(claim instanceof Event.SnapshotSaved);
    }
  }

  public static final class UnknownDiskModel extends Base {
    @Override
    public List<String> getDiskModels() {
      return List.of("zfs");
    }
  }

  public static final class OwnThread extends Base {
    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      new Thread(() -> {}).start();
      return super.startNode(environment);
    }
  }

  public static final class Blocking extends Base {
    @Override
    public TargetNode startNode(NodeEnvironment environment) {
      return new CompletableFuture<TargetNode>().join();
    }
  }

  public static final class StaticCounter extends Base {
    private static int startCount;

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      environment.getProtocolExecutor().schedule(() -> {}, ++startCount);
      return super.startNode(environment);
    }
  }

  /** Remembers the last vote in memory, where a crash would not keep it. */
  public static final class VoteOutsideDisk extends Base {
    private static boolean voted;

    @Override
    boolean isReported(Event.Claim claim) {
      voted |= claim instanceof Event.VoteDurable;
      return true;
    }

    @Override
    RecoveredState alterState(RecoveredState state) {
      return replaceVote(state, voted ? state.votedFor() : NodeSet.NO_NODE);
    }
  }

  public static final class LostVote extends Base {
    @Override
    RecoveredState alterState(RecoveredState state) {
      return replaceVote(state, NodeSet.NO_NODE);
    }
  }
}
