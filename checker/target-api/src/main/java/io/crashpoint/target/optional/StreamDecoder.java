package io.crashpoint.target.optional;

import io.crashpoint.trace.Message;
import java.io.IOException;
import java.util.List;

/**
 * Decodes one end of a TCP connection between two nodes. It runs in the process of that end, is not
 * preempted, and must not block. A message may span several calls, and a call several messages.
 */
public interface StreamDecoder {
  /** Creates the decoders of a target. */
  interface Factory {
    /** {@code isClient} says whether this end opened the connection to {@code serverPort}. */
    StreamDecoder createDecoder(int serverPort, boolean isClient);
  }

  /** Returns the messages whose last byte is in {@code bytes}, which this end has written. */
  List<Message> decodeWrite(byte[] bytes) throws IOException;

  /** Precedes the return of {@code bytes} from a read. A reply's meaning may need its request. */
  default void observeRead(byte[] bytes) throws IOException {}
}
