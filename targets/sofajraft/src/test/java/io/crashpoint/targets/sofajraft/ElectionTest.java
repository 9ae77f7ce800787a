package io.crashpoint.targets.sofajraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.google.protobuf.Message;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs one node on real threads and files, with a transport that reaches no peer. */
class ElectionTest {
  private final PeerId self = SofaConversions.createPeer(0);
  private final NodeImpl node = new NodeImpl("group", self);

  @Test
  @Timeout(60)
  void s25AcknowledgesAnEntryOfATermThatItHasNotStored(@TempDir Path directory) throws Exception {
    startNode(directory, 0b111, 3_600_000);
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    PrivateMembers members = new PrivateMembers(NodeImpl.class, node);
    LogManager log = members.readField("logManager", LogManager.class);
    members.writeField(
        "logManager",
        createProxy(
            LogManager.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getLastLogId") && paused.complete(true)) {
                resumed.get();
              }
              return method.invoke(log, arguments);
            }));
    Method electSelf = NodeImpl.class.getDeclaredMethod("tryElectSelf");
    electSelf.setAccessible(true);
    FutureTask<Object> election = new FutureTask<>(() -> electSelf.invoke(node));
    new Thread(election).start();
    try {
      paused.get();
      long term = members.readField("currTerm", Long.class);

      assertThat(appendEntry(term).getSuccess()).isTrue();

      StablePBMeta stored = new ProtoBufFile(directory.resolve("raft_meta").toString()).load();
      assertThat(stored == null ? 0 : stored.getTerm()).isEqualTo(term - 1);
    } finally {
      resumed.complete(true);
      election.get();
      node.shutdown();
      node.join();
    }
  }

  @Test
  @Timeout(60)
  void s27RenewsItsLeaderTimestampForEverAfterItStepsDown(@TempDir Path directory)
      throws Exception {
    startNode(directory, 0b1, 100);
    try {
      CompletableFuture<Status> written = new CompletableFuture<>();
      node.apply(new Task(ByteBuffer.allocate(1), written::complete));
      assertThat(written.get().isOk()).isTrue();
      PrivateMembers members = new PrivateMembers(NodeImpl.class, node);
      Lock lock = members.readField("writeLock", Lock.class);
      lock.lock();
      try {
        members.writeField(
            "conf",
            new ConfigurationEntry(
                new LogId(3, 1),
                SofaConversions.createConfiguration(0b11, 0),
                SofaConversions.createConfiguration(0b1, 0)));
        members.invokeMethod("handleStepDownTimeout");
      } finally {
        lock.unlock();
      }

      assertThat(node.isLeader()).isFalse();
      assertThat(members.readField("lastLeaderTimestamp", Long.class)).isEqualTo(Long.MAX_VALUE);
    } finally {
      node.shutdown();
      node.join();
    }
  }

  private void startNode(Path directory, long voters, int electionTimeoutMillis) {
    SofaRpcFactory.registerClient(createProxy(RpcClient.class, (proxy, method, arguments) -> true));
    NodeManager.getInstance().addAddress(self.getEndpoint());
    NodeOptions options = new NodeOptions();
    options.setElectionTimeoutMs(electionTimeoutMillis);
    options.setInitialConf(SofaConversions.createConfiguration(voters, 0));
    options.setLogUri(directory.resolve("log").toString());
    options.setRaftMetaUri(directory.toString());
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
              entries.done().run(Status.OK());
            }
          }
        });
    assertThat(node.init(options)).isTrue();
  }

  private AppendEntriesResponse appendEntry(long term) throws Exception {
    AppendEntriesRequest request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("group")
            .setServerId(SofaConversions.createPeer(1).toString())
            .setPeerId(self.toString())
            .setTerm(term)
            .setPrevLogIndex(0)
            .setPrevLogTerm(0)
            .setCommittedIndex(0)
            .addEntries(EntryMeta.newBuilder().setTerm(term).setType(EntryType.ENTRY_TYPE_NO_OP))
            .build();
    CompletableFuture<Message> response = new CompletableFuture<>();
    RpcRequestClosure done =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message message) {
            response.complete(message);
          }
        };
    assertThat(node.handleAppendEntriesRequest(request, done)).isNull();
    return (AppendEntriesResponse) response.get();
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
