package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileWriter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Replaces {@link FileWriter}. The default charset is always UTF-8. */
public class SimulatedFileWriter extends SimulatedStreamWriter {
  public SimulatedFileWriter(String name) throws IOException {
    this(name, false);
  }

  public SimulatedFileWriter(String name, boolean append) throws IOException {
    this(new File(name), append);
  }

  public SimulatedFileWriter(String name, Charset charset) throws IOException {
    this(name, charset, false);
  }

  public SimulatedFileWriter(String name, Charset charset, boolean append) throws IOException {
    this(new File(name), charset, append);
  }

  public SimulatedFileWriter(File file) throws IOException {
    this(file, false);
  }

  public SimulatedFileWriter(File file, boolean append) throws IOException {
    this(file, StandardCharsets.UTF_8, append);
  }

  public SimulatedFileWriter(File file, Charset charset) throws IOException {
    this(file, charset, false);
  }

  public SimulatedFileWriter(File file, Charset charset, boolean append) throws IOException {
    super(new SimulatedFileOutputStream(file, append), charset);
  }

  public SimulatedFileWriter(SimulatedFileDescriptor descriptor) {
    super(new SimulatedFileOutputStream(descriptor), StandardCharsets.UTF_8);
  }
}
