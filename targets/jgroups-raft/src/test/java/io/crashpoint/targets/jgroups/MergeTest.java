package io.crashpoint.targets.jgroups;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jgroups.Address;
import org.jgroups.JChannel;
import org.jgroups.MergeView;
import org.jgroups.Message;
import org.jgroups.View;
import org.jgroups.protocols.MERGE3;
import org.jgroups.protocols.SHARED_LOOPBACK;
import org.jgroups.protocols.SHARED_LOOPBACK_PING;
import org.jgroups.protocols.UNICAST3;
import org.jgroups.protocols.pbcast.GMS;
import org.jgroups.protocols.pbcast.NAKACK2;
import org.jgroups.stack.Protocol;
import org.jgroups.util.UUID;
import org.jgroups.util.Util;
import org.junit.jupiter.api.Test;

/** Shows J32 on unmodified JGroups with real threads, without the simulator or the adapter. */
class MergeTest {
  private static final Address FIRST = new UUID(0, 1);
  private static final Address SECOND = new UUID(0, 2);
  private static final long TIMEOUT_MILLIS = 60_000;

  /** Sends the delayed request for the first member to install the merged view. */
  private final CompletableFuture<Runnable> delayedSend = new CompletableFuture<>();

  private final class InstallDelay extends Protocol {
    @Override
    public Object down(Message message) {
      GMS.GmsHeader header = message.getHeader(up_prot.getId());
      boolean isDelayed =
          header != null
              && header.getType() == GMS.GmsHeader.INSTALL_MERGE_VIEW
              && FIRST.equals(message.getDest())
              && delayedSend.complete(() -> down_prot.down(message));
      return isDelayed ? null : down_prot.down(message);
    }
  }

  @Test
  void j32CoordinatorThatLearnsItsMergedViewFromAPeerStopsMerging() throws Exception {
    try (JChannel first = connectChannel(FIRST);
        JChannel second = connectChannel(SECOND)) {
      Util.waitUntilAllChannelsHaveSameView(TIMEOUT_MILLIS, 10, first, second);
      MERGE3 merge = first.getProtocolStack().findProtocol(MERGE3.class);
      GMS secondMembership = second.getProtocolStack().findProtocol(GMS.class);

      // The second member has suspected the first, which has not noticed.
      secondMembership.installView(View.create(SECOND, 5, SECOND));
      Runnable send = delayedSend.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      Util.waitUntil(
          TIMEOUT_MILLIS,
          10,
          () -> first.getView() instanceof MergeView && merge.isViewConsistencyCheckerRunning());
      View merged = first.getView();
      send.run();
      Util.waitUntil(TIMEOUT_MILLIS, 10, () -> !merge.isInfoSenderRunning());

      // Only a later view starts the tasks again, and the member installs none.
      assertThat(Util.waitUntilTrue(1_000, 10, merge::isInfoSenderRunning)).isFalse();
      assertThat(merge.isViewConsistencyCheckerRunning()).isFalse();
      assertThat(first.getView().getViewId()).isEqualTo(merged.getViewId());
      assertThat(merged.getCoord()).isEqualTo(FIRST);
    }
  }

  private JChannel connectChannel(Address address) throws Exception {
    SHARED_LOOPBACK transport = new SHARED_LOOPBACK();
    transport.setBindAddress(InetAddress.getLoopbackAddress());
    JChannel channel =
        new JChannel(
            transport,
            new SHARED_LOOPBACK_PING(),
            new MERGE3().setMinInterval(50).setMaxInterval(100),
            new NAKACK2(),
            new UNICAST3(),
            new InstallDelay(),
            new GMS().printLocalAddress(false).setJoinTimeout(100).setMergeTimeout(TIMEOUT_MILLIS));
    // It would open a multicast socket.
    transport.getDiagnosticsHandler().setEnabled(false);
    return channel.addAddressGenerator(() -> address).connect("merge-test");
  }
}
