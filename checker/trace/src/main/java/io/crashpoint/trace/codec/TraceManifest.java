package io.crashpoint.trace.codec;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The header of a trace directory.
 *
 * @param orderedMessageIds whether the ids that an incarnation sends increase with the sequence
 *     number, in a range that no other incarnation of that node uses
 */
public record TraceManifest(
    ProtocolProfile profile, Configuration initialConfiguration, boolean orderedMessageIds) {
  public static final String FILE_NAME = "manifest.json";
  static final int VERSION = 1;

  static final int LATEST_VERSION = 4;

  static final RecordType TYPE = new RecordType(TraceManifest.class);

  /**
   * Returns the first version that has {@code event}. A trace gets it with the first such record.
   */
  static int getRequiredVersion(Event event) {
    if (event instanceof Event.RecordingStopped) {
      return 4;
    } else if (event instanceof Event.Failed failed) {
      return switch (failed.kind()) {
        case DAMAGE_DETECTED -> 2;
        case REMOVED_MEMBER,
            ACTIVE_AFTER_STOP,
            TOOL_FAILED,
            BACKUP_LOST,
            WRONG_RESULT,
            GROUP_LOST,
            GROUP_RETURNED,
            INVARIANT_VIOLATED ->
            3;
        default -> VERSION;
      };
    }
    return event instanceof Event.OperationStarted
            || event instanceof Event.SnapshotAcknowledged
            || event instanceof Event.OperatorAction
            || event instanceof Event.DiskPositionRead
        ? 3
        : VERSION;
  }

  /** Raises the version of the manifest in {@code directory} to at least {@code version}. */
  static void raiseVersion(Path directory, int version) throws IOException {
    TraceManifest manifest = readFrom(directory);
    JsonNode json = JsonLineCodec.MAPPER.readTree(directory.resolve(FILE_NAME).toFile());
    if (json.path("version").intValue() < version) {
      manifest.writeTo(directory, version);
    }
  }

  static TraceManifest readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.isRegularFile(file)) {
      throw new TraceFormatException(file.toString(), "no such file; expected a trace directory");
    }
    try {
      JsonNode json = JsonLineCodec.MAPPER.readTree(file.toFile());
      int version = json.path("version").intValue();
      if (!json.path("version").isInt() || version < VERSION || version > LATEST_VERSION) {
        throw new TraceFormatException(
            file + ":" + findVersionLine(file),
            "unknown trace version "
                + json.get("version")
                + "; expected "
                + VERSION
                + " to "
                + LATEST_VERSION);
      }
      ((ObjectNode) json).remove("version");
      TraceManifest manifest = (TraceManifest) TYPE.readJson(json);
      String conflict = manifest.profile().findConflict();
      if (conflict != null) {
        throw new IllegalArgumentException(conflict);
      }
      return manifest;
    } catch (JsonProcessingException exception) {
      throw new TraceFormatException(
          file + ":" + (exception.getLocation() == null ? 1 : exception.getLocation().getLineNr()),
          exception.getOriginalMessage());
    } catch (IllegalArgumentException exception) {
      throw new TraceFormatException(file + ":1", exception.getMessage());
    }
  }

  /** Returns whether {@code other} is true of every event that this manifest describes. */
  boolean implies(TraceManifest other) {
    return profile.equals(other.profile)
        && initialConfiguration.equals(other.initialConfiguration)
        && (orderedMessageIds || !other.orderedMessageIds);
  }

  private static int findVersionLine(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    return 1
        + IntStream.range(0, lines.size())
            .filter(index -> lines.get(index).contains("\"version\""))
            .findFirst()
            .orElse(0);
  }

  /** Replaces the manifest atomically, because several recorders may share {@code directory}. */
  void writeTo(Path directory, int version) throws IOException {
    ObjectNode json =
        JsonLineCodec.MAPPER
            .createObjectNode()
            .put("version", version)
            .setAll(TYPE.writeJson(this));
    Path temporary = directory.resolve(FILE_NAME + "." + UUID.randomUUID());
    Files.writeString(
        temporary,
        json.toPrettyString() + "\n",
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
    Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
