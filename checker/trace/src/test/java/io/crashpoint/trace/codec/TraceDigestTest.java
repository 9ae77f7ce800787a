package io.crashpoint.trace.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.TraceDigest;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TraceDigestTest {
  private static long computeDigest(List<Event> events) {
    var digest = new TraceDigest();
    events.forEach(event -> digest.accept(0, 1, 0, event));
    return digest.getDigest();
  }

  /** Changes one byte of the binary encoding at a time, which reaches every field. */
  @Test
  void dependsOnEveryFieldExceptTheFailureReason() {
    int variantCount = 0;
    for (Event event : SampleEvents.EVENTS) {
      RecordType type = EventTypes.getType(event.getClass());
      var output = new ByteArrayOutputStream();
      type.writeBinary(event, output);
      for (int offset = 0; offset < output.size(); offset++) {
        byte[] bytes = output.toByteArray();
        bytes[offset] ^= 1;
        Event variant;
        try {
          variant = (Event) type.readBinary(ByteBuffer.wrap(bytes));
        } catch (IllegalArgumentException | BufferUnderflowException exception) {
          continue;
        }
        boolean equivalent =
            variant instanceof Event.Failed failed
                && failed.kind() == Event.FailureKind.THREW
                && failed.faultInjected();
        assertThat(computeDigest(List.of(variant)) == computeDigest(List.of(event)))
            .as("%s", variant)
            .isEqualTo(equivalent);
        variantCount++;
      }
    }
    assertThat(variantCount).isGreaterThan(150);
  }

  @Test
  void dependsOnTypeOrderAndPosition() {
    assertThat(SampleEvents.EVENTS)
        .extracting(event -> computeDigest(List.of(event)))
        .doesNotHaveDuplicates();
    List<Event> reversed = new ArrayList<>(SampleEvents.EVENTS);
    Collections.reverse(reversed);
    assertThat(computeDigest(reversed)).isNotEqualTo(computeDigest(SampleEvents.EVENTS));
    assertThat(List.of(0, 1, 2, 4))
        .extracting(
            bits -> {
              var digest = new TraceDigest();
              digest.accept(bits & 1, 1 + (bits & 2), bits & 4, new Event.TimerFired());
              return digest.getDigest();
            })
        .doesNotHaveDuplicates();
  }
}
