package io.crashpoint.simulator.fake;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A library that reads its own stack. */
public final class StackLibrary {
  private StackLibrary() {}

  public static void readThreadStack(List<String> texts) {
    new Thread(() -> texts.add(Arrays.toString(Thread.currentThread().getStackTrace()))).start();
  }

  public static void readExceptionStack(List<String> texts) {
    texts.add(Arrays.toString(new IOException().getStackTrace()));
  }

  public static void printException(List<String> texts) {
    StringWriter text = new StringWriter();
    new IOException().printStackTrace(new PrintWriter(text));
    texts.add(text.toString());
  }

  public static void serializeException(List<String> texts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(new IOException());
    }
    texts.add(bytes.toString(StandardCharsets.ISO_8859_1));
  }

  public static void walkStack(List<String> texts) {
    texts.add(StackWalker.getInstance().walk(frames -> frames.toList()).toString());
  }

  public static void visitFrames(List<String> texts) {
    StringBuilder text = new StringBuilder();
    StackWalker.getInstance().forEach(text::append);
    texts.add(text.toString());
  }

  public static void printOverridingException(List<String> texts) {
    Throwable exception =
        new IOException() {
          @Override
          public void printStackTrace(PrintWriter writer) {
            texts.add("the override of StackLibrary");
          }
        };
    exception.printStackTrace(new PrintWriter(new StringWriter()));
  }
}
