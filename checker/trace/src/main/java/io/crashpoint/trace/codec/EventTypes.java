package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The event records, found from the sealed interface. */
final class EventTypes {
  /** The types that the first release lacks. A new type goes last, so that no number changes. */
  private static final List<Class<?>> ADDED_CLASSES =
      List.of(
          Event.ConfigurationApplied.class,
          Event.WriteRefused.class,
          Event.VoterChangeAcknowledged.class,
          Event.SnapshotAcknowledged.class,
          Event.OperationStarted.class,
          Event.OperationEnded.class,
          Event.BackupStarted.class,
          Event.BackupSaved.class,
          Event.ClusterRestored.class,
          Event.ForeignMessageReceived.class,
          Event.DiskPositionRead.class,
          Event.RecordingStopped.class);

  /** In the order of their numbers in the binary encoding: by name, then {@link #ADDED_CLASSES}. */
  static final List<Class<?>> CLASSES =
      findRecords(Event.class)
          .sorted(
              Comparator.<Class<?>>comparingInt(ADDED_CLASSES::indexOf)
                  .thenComparing(Class::getSimpleName))
          .toList();

  /** The field that names an event's class. */
  static final ChoiceType TAG =
      ChoiceType.createNamed(
          CLASSES, type -> RecordField.formatSnakeCase(((Class<?>) type).getSimpleName()));

  private static final List<RecordType> TYPES = CLASSES.stream().map(RecordType::new).toList();

  private EventTypes() {}

  static RecordType getType(Object eventClass) {
    return TYPES.get(CLASSES.indexOf((Class<?>) eventClass));
  }

  private static Stream<Class<?>> findRecords(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(EventTypes::findRecords);
  }
}
