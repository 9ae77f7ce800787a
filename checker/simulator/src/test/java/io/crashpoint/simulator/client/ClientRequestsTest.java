package io.crashpoint.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import org.junit.jupiter.api.Test;

class ClientRequestsTest {
  @Test
  void keyOfARefusedWriteIsReadAgainAfterAMiss() {
    RunContext context = FakeRuns.createContext("steps: [settle]");
    ClientRequests requests = new ClientRequests(context, context.createRandom("test", 0));
    ClientRequests.Request write = requests.createWrite(1);

    requests.recordStart(write);
    requests.recordResult(write, Event.OperationResult.REFUSED, null);
    requests.recordResult(requests.createRead(write.key()), Event.OperationResult.SUCCEEDED, null);

    assertThat(requests.listWrittenKeys()).containsExactly(write.key());
  }
}
