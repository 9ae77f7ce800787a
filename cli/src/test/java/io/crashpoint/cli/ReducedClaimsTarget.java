package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.TreeMap;

/** The Raft target without the claims and message kinds above one claim level. */
public abstract class ReducedClaimsTarget extends ForwardingTarget {
  public static final class StateMachineLevel extends ReducedClaimsTarget {
    public StateMachineLevel() throws ReflectiveOperationException {
      super(ClaimLevel.STATE_MACHINE);
    }
  }

  /** Declares every claim, and reports none. */
  public static final class OverstatedLevel extends ReducedClaimsTarget {
    public OverstatedLevel() throws ReflectiveOperationException {
      super(ClaimLevel.STATE_MACHINE);
    }

    @Override
    public ProtocolProfile getProtocolProfile() {
      return ProtocolProfile.JOINT_CONSENSUS;
    }
  }

  public static final class VotersLevel extends ReducedClaimsTarget {
    public VotersLevel() throws ReflectiveOperationException {
      super(ClaimLevel.VOTERS);
    }
  }

  public static final class MessagesLevel extends ReducedClaimsTarget {
    public MessagesLevel() throws ReflectiveOperationException {
      super(ClaimLevel.MESSAGES);
    }
  }

  private final ClaimLevel level;

  ReducedClaimsTarget(ClaimLevel level) throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
    this.level = level;
  }

  @Override
  public ProtocolProfile getProtocolProfile() {
    return super.getProtocolProfile().withClaimLevel(level);
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    NodeObserver observer = new ClaimFilter(level, environment.getObserver());
    return super.startNode(
        (NodeEnvironment)
            Proxy.newProxyInstance(
                NodeEnvironment.class.getClassLoader(),
                new Class<?>[] {NodeEnvironment.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("getObserver")) {
                    return observer;
                  } else if (method.getName().equals("sendMessage")
                      && !level.includes(ClaimLevel.MESSAGES)) {
                    environment.sendMessage((Integer) arguments[0], arguments[1]);
                    return null;
                  }
                  try {
                    return method.invoke(environment, arguments);
                  } catch (InvocationTargetException exception) {
                    throw exception.getCause();
                  }
                }));
  }

  private static final class ClaimFilter implements NodeObserver {
    private final ClaimLevel level;
    private final NodeObserver observer;
    private final TreeMap<Long, Configuration> uncommittedConfigurations = new TreeMap<>();

    ClaimFilter(ClaimLevel level, NodeObserver observer) {
      this.level = level;
      this.observer = observer;
    }

    @Override
    public void reportClaim(Event.Claim claim) {
      if (claim instanceof Event.EntryAppended appended) {
        recordEntry(appended.entry());
      } else if (claim instanceof Event.LogTruncated truncated) {
        uncommittedConfigurations.tailMap(truncated.firstRemovedIndex()).clear();
      } else if (claim instanceof Event.InstallFinished) {
        uncommittedConfigurations.clear();
      } else if (claim instanceof Event.Committed committed && level.includes(ClaimLevel.VOTERS)) {
        var applied = uncommittedConfigurations.headMap(committed.index(), true);
        applied.forEach(
            (index, configuration) ->
                observer.reportClaim(new Event.ConfigurationApplied(index, configuration)));
        applied.clear();
      } else if ((claim instanceof Event.BecameLeader || claim instanceof Event.SteppedDown)
          && level.includes(ClaimLevel.LEADERS)) {
        observer.reportClaim(claim);
      }
    }

    private void recordEntry(LogEntry entry) {
      if (entry.configuration() != null) {
        uncommittedConfigurations.put(entry.index(), entry.configuration());
      }
    }

    @Override
    public void reportRecovered(RecoveredState state) {
      state.entries().forEach(this::recordEntry);
      observer.reportRecovered(state);
    }

    @Override
    public void reportQuorumEligibility(boolean eligible) {
      observer.reportQuorumEligibility(eligible);
    }

    @Override
    public void reportFailure(Throwable cause) {
      observer.reportFailure(cause);
    }
  }
}
