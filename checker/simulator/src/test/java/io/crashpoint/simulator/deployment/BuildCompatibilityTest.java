package io.crashpoint.simulator.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.Target;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildCompatibilityTest {
  private record Codec(int version) implements PayloadCodec {
    @Override
    public byte[] encodePayload(Object payload) {
      return (byte[]) payload;
    }

    @Override
    public Object decodePayload(byte[] bytes) {
      return bytes;
    }

    @Override
    public int getCompatibilityVersion() {
      return version;
    }
  }

  /** A build without a version has no codec. */
  @ParameterizedTest
  @CsvSource({"0,0,true", "1,1,true", "0,1,false", "1,0,false", ",0,false", "0,,false", ",,false"})
  void payloadReachesOnlyBuildOfItsVersion(
      Integer senderVersion, Integer receiverVersion, boolean expected) {
    Target sender = createBuild(senderVersion);
    BuildPayload payload = new BuildPayload(sender, new byte[0]);

    assertThat(payload.canReach(createBuild(receiverVersion))).isEqualTo(expected);
    assertThat(payload.canReach(sender)).isTrue();
  }

  private static Target createBuild(Integer version) {
    return new ForwardingTarget(new FakeTarget()) {
      @Override
      public PayloadCodec getPayloadCodec() {
        return version == null ? null : new Codec(version);
      }
    };
  }
}
