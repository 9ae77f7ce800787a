package io.crashpoint.trace.codec;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record, as a field of the format.
 *
 * @param name the component's name in snake case
 * @param absentValue the Java value of an optional field that is omitted or null
 */
record RecordField(
    String name, ValueType type, boolean optional, @Nullable Object absentValue, Method accessor) {
  static RecordField describeComponent(RecordComponent component) {
    String name = formatSnakeCase(component.getName());
    Object absentValue =
        switch (name) {
          case "voted_for" -> NodeSet.NO_NODE;
          case "ordered_message_ids", "index_gaps" -> false;
          case "leader_election" -> ProtocolProfile.LeaderElection.BY_VOTES;
          case "claim_level" -> ClaimLevel.LOG;
          default -> null;
        };
    // JSpecify is not on the run-time class path, so its annotations cannot be read here.
    boolean nullable =
        (component.getDeclaringRecord() == LogEntry.class && name.equals("configuration"))
            || (component.getDeclaringRecord() == RecoveredState.class && name.equals("snapshot"));
    return new RecordField(
        name,
        findType(component, name),
        absentValue != null || nullable,
        absentValue,
        component.getAccessor());
  }

  private static ValueType findType(RecordComponent component, String name) {
    Class<?> type = component.getType();
    if (type == long.class) {
      return switch (name) {
        case "command_hash", "state_digest", "digest" -> NumberType.HASH;
        case "voters", "outgoing_voters", "learners" -> NumberType.NODE_SET;
        case "message_id", "call_id", "offset", "length" -> NumberType.INTEGER;
        default -> NumberType.COUNTER;
      };
    } else if (type == int.class) {
      return NumberType.NODE;
    } else if (type == boolean.class) {
      return ChoiceType.BOOLEAN;
    } else if (type == String.class) {
      return new TextType();
    } else if (type.isEnum()) {
      return ChoiceType.createNamed(List.of(type.getEnumConstants()), Object::toString);
    } else if (component.getGenericType() instanceof ParameterizedType list) {
      return new ListType(new RecordType((Class<?>) list.getActualTypeArguments()[0]));
    }
    return new RecordType(type);
  }

  /** Returns this field of {@code record}, or null if it is absent. */
  @Nullable Object getValue(Object record) {
    try {
      Object value = accessor.invoke(record);
      return Objects.equals(value, absentValue) ? null : value;
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  static String formatSnakeCase(String camelCase) {
    return camelCase.replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
