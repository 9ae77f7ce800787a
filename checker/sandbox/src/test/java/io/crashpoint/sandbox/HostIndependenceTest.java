package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.memory.UnsafeAccess;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A target sees its own process, and nothing of the checker's. */
class HostIndependenceTest {
  @TempDir Path home;

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SIMULATED"})
  void processPropertiesAreConstants(ThreadMode mode) throws Exception {
    assertThat(runProgram(FixtureBundle.createBundle(home, mode), "describeProcess"))
        .isEqualTo(List.of(1L, 1L << 30, 1L << 30, "1@node", "main", 1_600_000_000_000L));
  }

  @Test
  void jdkUsesFixedLocaleAndZoneWhileTargetIsLoaded() throws Exception {
    Locale locale = Locale.getDefault();
    TimeZone zone = TimeZone.getDefault();
    Locale.setDefault(Locale.GERMANY);
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    try {
      assertThat(runProgram(FixtureBundle.createBundle(home), "formatValues"))
          .isEqualTo("1.5 Thu Jan 01 00:00:00 UTC 1970");
    } finally {
      Locale.setDefault(locale);
      TimeZone.setDefault(zone);
    }
  }

  @Test
  void defaultCharsetIsUtf8WhileTargetIsLoaded() throws Exception {
    Charset charset = Charset.defaultCharset();
    UnsafeAccess.setStaticField(Charset.class, "defaultCharset", StandardCharsets.US_ASCII);
    try {
      assertThat(runProgram(FixtureBundle.createBundle(home), "countEncodedBytes")).isEqualTo(2);
    } finally {
      UnsafeAccess.setStaticField(Charset.class, "defaultCharset", charset);
    }
  }

  @Test
  void eachIncarnationDrawsItsOwnStaticUuid() throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThat(new FixtureNode(1).callMethod(target, "HostLibrary.getProcessUuid"))
          .isNotEqualTo(new FixtureNode(2).callMethod(target, "HostLibrary.getProcessUuid"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"generateKey", "createGenerator", "findParentProcess"})
  void reportsEscape(String methodName) {
    assertThatThrownBy(() -> runProgram(FixtureBundle.createBundle(home), methodName))
        .hasMessageContainingAll("HostLibrary." + methodName, "escapes the simulation");
  }

  @Test
  void exitDeletesRegisteredFilesInReverseOrder() throws Exception {
    assertThat(runProgram(FixtureBundle.createBundle(home), "exitWithTemporaryFiles"))
        .isEqualTo(List.of(true, true, false));
  }

  @Test
  void packageHasVersionOfItsJar() throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home);
    // The first class of a package defines it, and that is the adapter.
    try (FileSystem jar = FileSystems.newFileSystem(bundle.adapterJars().get(0))) {
      Files.writeString(jar.getPath("META-INF/MANIFEST.MF"), "Implementation-Version: 2.0\r\n");
    }
    assertThat(runProgram(bundle, "getVersion")).isEqualTo("2.0");
  }

  private static Object runProgram(TargetBundle bundle, String methodName) {
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      return new FixtureNode(1).callMethod(target, "HostLibrary." + methodName);
    }
  }
}
