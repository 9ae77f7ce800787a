package io.crashpoint.simulator.fake;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;

/** A library that reads its own stack. */
public final class StackLibrary {
  private static final class ReplacingStream extends ObjectOutputStream {
    ReplacingStream(ByteArrayOutputStream output) throws IOException {
      super(output);
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object object) {
      return object;
    }
  }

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

  public static void printThroughSuper(List<String> texts) {
    StringWriter text = new StringWriter();
    new IOException() {
      @Override
      public void printStackTrace(PrintWriter writer) {
        writer.println("code 7");
        super.printStackTrace(writer);
      }
    }.printStackTrace(new PrintWriter(text));
    texts.add(text.toString());
  }

  public static void serializeWithReplacement(List<String> texts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ReplacingStream(bytes)) {
      output.writeObject(new IOException());
    }
    texts.add(bytes.toString(StandardCharsets.ISO_8859_1));
  }

  public static void formatLogRecord(List<String> texts) {
    LogRecord entry = new LogRecord(Level.WARNING, "retry");
    entry.setThrown(new IOException());
    texts.add(new SimpleFormatter().format(entry));
  }

  /** Reports its stack only if the top frame tells who has thrown the exception. */
  public static void inspectTopFrame(List<String> texts) {
    try {
      Integer.parseInt("none");
    } catch (NumberFormatException exception) {
      if (exception.getStackTrace()[0].getClassName().startsWith("java.")
          && new IOException().getStackTrace()[0].getMethodName().equals("inspectTopFrame")) {
        texts.add(Arrays.toString(exception.getStackTrace()));
      }
    }
  }

  public static void readMissingFile(List<String> texts) {
    try {
      Files.readAllBytes(Path.of("missing"));
    } catch (IOException exception) {
      texts.add(Arrays.toString(exception.getStackTrace()));
    }
  }

  public static void loadMissingClass(List<String> texts) {
    try {
      Class.forName("org.example.Missing");
    } catch (ClassNotFoundException exception) {
      texts.add(Arrays.toString(exception.getStackTrace()));
    }
  }

  public static void hashKey(List<String> texts) {
    Object key =
        new Object() {
          @Override
          public int hashCode() {
            texts.add(Arrays.toString(new IOException().getStackTrace()));
            return 0;
          }

          @Override
          public boolean equals(Object other) {
            return this == other;
          }
        };
    new HashSet<>().add(key);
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
