package io.crashpoint.sandbox.tcp;

import io.crashpoint.sandbox.runtime.Escapes;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import jdk.net.ExtendedSocketOptions;

/**
 * The options of one socket, with Linux's defaults. Only {@code SO_LINGER} and the keepalive
 * options have an effect.
 */
public final class SocketOptions {
  private static final Map<SocketOption<?>, Object> DEFAULTS = new LinkedHashMap<>();

  static {
    DEFAULTS.put(StandardSocketOptions.SO_SNDBUF, 65_536);
    DEFAULTS.put(StandardSocketOptions.SO_RCVBUF, 65_536);
    DEFAULTS.put(StandardSocketOptions.SO_KEEPALIVE, false);
    DEFAULTS.put(StandardSocketOptions.SO_REUSEADDR, false);
    DEFAULTS.put(StandardSocketOptions.SO_REUSEPORT, false);
    DEFAULTS.put(StandardSocketOptions.SO_LINGER, -1);
    DEFAULTS.put(StandardSocketOptions.TCP_NODELAY, false);
    DEFAULTS.put(StandardSocketOptions.IP_TOS, 0);
    DEFAULTS.put(ExtendedSocketOptions.TCP_QUICKACK, true);
    DEFAULTS.put(ExtendedSocketOptions.TCP_KEEPIDLE, 7_200);
    DEFAULTS.put(ExtendedSocketOptions.TCP_KEEPINTERVAL, 75);
    DEFAULTS.put(ExtendedSocketOptions.TCP_KEEPCOUNT, 9);
  }

  private final Map<SocketOption<?>, Object> values = new HashMap<>();
  private Runnable changeListener = () -> {};

  public static Set<SocketOption<?>> listOptions() {
    return Collections.unmodifiableSet(DEFAULTS.keySet());
  }

  public <T> T getValue(SocketOption<T> option) {
    Object defaultValue = DEFAULTS.get(Objects.requireNonNull(option));
    if (defaultValue == null) {
      throw new UnsupportedOperationException("'" + option + "' not supported");
    }
    return option.type().cast(values.getOrDefault(option, defaultValue));
  }

  public <T> void setValue(SocketOption<T> option, T value) {
    T previous = getValue(option);
    boolean negative = value instanceof Integer number && number < 0;
    if (!option.type().isInstance(value)
        || (negative && option != StandardSocketOptions.SO_LINGER)) {
      throw new IllegalArgumentException("Invalid value '" + value + "'");
    } else if (option == StandardSocketOptions.SO_REUSEPORT && value.equals(true)) {
      throw Escapes.blockEscape(
          "SO_REUSEPORT, which is not simulated; configure the library not to set it");
    }
    values.put(option, negative ? -1 : value);
    if (!value.equals(previous)) {
      changeListener.run();
    }
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns the options that an accepted socket inherits. */
  SocketOptions copyOptions() {
    SocketOptions copy = new SocketOptions();
    copy.values.putAll(values);
    return copy;
  }
}
