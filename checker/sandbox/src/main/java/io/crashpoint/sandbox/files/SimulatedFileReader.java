package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileReader;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Replaces {@link FileReader}. The default charset is always UTF-8. */
public class SimulatedFileReader extends InputStreamReader {
  public SimulatedFileReader(String name) throws FileNotFoundException {
    this(new File(name));
  }

  public SimulatedFileReader(File file) throws FileNotFoundException {
    this(file, StandardCharsets.UTF_8);
  }

  public SimulatedFileReader(String name, Charset charset) throws FileNotFoundException {
    this(new File(name), charset);
  }

  public SimulatedFileReader(File file, Charset charset) throws FileNotFoundException {
    super(new SimulatedFileInputStream(file), charset);
  }

  public SimulatedFileReader(SimulatedFileDescriptor descriptor) {
    super(new SimulatedFileInputStream(descriptor), StandardCharsets.UTF_8);
  }
}
