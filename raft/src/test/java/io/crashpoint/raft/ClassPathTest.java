package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program compiles with nothing but the library on its class path. */
class ClassPathTest {
  @TempDir Path directory;

  @Test
  void javacFindsNoSourcesOfTheLibrary() throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("User.java"), "class User { io.crashpoint.raft.RaftNode node; }");

    // In the jar all timestamps are equal, and javac then prefers a source to its class.
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-Xprefer:source",
                "-cp",
                "target/classes",
                "-d",
                directory.toString(),
                source.toString());

    assertThat(status).isZero();
  }
}
