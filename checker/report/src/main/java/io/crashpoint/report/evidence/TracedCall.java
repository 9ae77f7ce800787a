package io.crashpoint.report.evidence;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.scenario.setting.ValueType;
import java.util.List;

/** A storage call, and the library code that made it, innermost frame first. */
public record TracedCall(StorageCall call, List<SourceLine> frames) {
  /** Returns the call as text, such as "write log/1.log (64 bytes at offset 32)". */
  public String formatCall() {
    String text = ValueType.formatName(call.kind()) + " " + call.path();
    return switch (call.kind()) {
      case READ, WRITE -> text + " (" + call.length() + " bytes at offset " + call.offset() + ")";
      case TRUNCATE -> text + " to " + call.offset() + " bytes";
      case RENAME -> text + " -> " + call.targetPath();
      default -> text;
    };
  }
}
