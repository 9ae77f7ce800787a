package io.crashpoint.targets.ratis;

import io.crashpoint.target.PayloadCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Serializes a payload. The serialized form of a generated message holds its wire bytes. A class is
 * described only by its name, since full descriptors took most of the time.
 */
final class RatisCodec implements PayloadCodec {
  private static final class CompactOutput extends ObjectOutputStream {
    CompactOutput(ByteArrayOutputStream bytes) throws IOException {
      super(bytes);
    }

    @Override
    protected void writeClassDescriptor(ObjectStreamClass descriptor) throws IOException {
      writeUTF(descriptor.getName());
    }
  }

  private static final class CompactInput extends ObjectInputStream {
    private static final Map<String, ObjectStreamClass> DESCRIPTORS_BY_NAME = new HashMap<>();

    CompactInput(byte[] bytes) throws IOException {
      super(new ByteArrayInputStream(bytes));
    }

    @Override
    protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
      String name = readUTF();
      ObjectStreamClass descriptor = DESCRIPTORS_BY_NAME.get(name);
      if (descriptor == null) {
        descriptor = ObjectStreamClass.lookupAny(Class.forName(name));
        DESCRIPTORS_BY_NAME.put(name, descriptor);
      }
      return descriptor;
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass descriptor) {
      return descriptor.forClass();
    }
  }

  @Override
  public byte[] encodePayload(Object payload) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new CompactOutput(bytes)) {
      output.writeObject(payload);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  @Override
  public Object decodePayload(byte[] bytes) {
    try (ObjectInputStream input = new CompactInput(bytes)) {
      return input.readObject();
    } catch (IOException | ClassNotFoundException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
