package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.DatabaseOptions;
import io.crashpoint.rocksdb.engine.FamilyDescriptor;
import io.crashpoint.rocksdb.engine.MergeFunction;
import io.crashpoint.rocksdb.engine.StatusException;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of an options object. Names are keys of {@link OptionCatalog#toKey}. */
final class OptionValues {
  /** The value of {@code WALRecoveryMode.AbsoluteConsistency}. */
  private static final long ABSOLUTE_CONSISTENCY = 1;

  private final String kind;
  private final @Nullable Map<String, OptionCatalog.Option> options;
  private final Map<String, Object> valuesByKey = new HashMap<>();

  /** {@code kind} is the class in {@code options.properties}. */
  OptionValues(String kind) {
    this.kind = kind;
    options = OptionCatalog.findOptions(kind);
  }

  String getKind() {
    return kind;
  }

  void copyValues(OptionValues source) {
    valuesByKey.putAll(source.valuesByKey);
  }

  /** Sets the option that {@code name} stands for, and returns this object. */
  OptionValues setValue(String name, Object value) {
    String key = OptionCatalog.toKey(name);
    Object storedValue =
        value instanceof Byte || value instanceof Integer
            ? (Object) ((Number) value).longValue()
            : value;
    if (options != null) {
      OptionCatalog.Option option = options.get(key);
      if (option == null) {
        throw new UnsupportedFeatureException("the option " + kind + "." + name);
      } else if (option.fixed() && !option.values().contains(storedValue)) {
        throw new UnsupportedFeatureException(
            "the option " + kind + "." + name + " with the value " + value);
      }
    }
    valuesByKey.put(key, storedValue);
    return this;
  }

  /** Returns the value or the default, or null if the option has neither. */
  @Nullable Object findValue(String key) {
    Object value = valuesByKey.get(key);
    if (value != null || options == null) {
      return value;
    }
    OptionCatalog.Option option = options.get(key);
    return option == null || option.values().isEmpty() ? null : option.values().get(0);
  }

  <T> T getValue(String key, Class<T> type) {
    Object value = findValue(key);
    if (!type.isInstance(value)) {
      throw new UnsupportedFeatureException("reading the option " + kind + "." + key);
    }
    return type.cast(value);
  }

  boolean isEnabled(String key) {
    return getValue(key, Boolean.class);
  }

  long getLong(String key) {
    return getValue(key, Long.class);
  }

  /**
   * Throws RocksDB's status if it opens no writable database with these options and {@code
   * families}.
   */
  void validateCombinations(List<FamilyDescriptor> families) throws StatusException {
    refuseCombination(
        StatusException.Code.INVALID_ARGUMENT, "atomic_flush", "enable_pipelined_write");
    refuseCombination(StatusException.Code.NOT_SUPPORTED, "allow_mmap_reads", "use_direct_reads");
    refuseCombination(
        StatusException.Code.NOT_SUPPORTED,
        "allow_mmap_writes",
        "use_direct_io_for_flush_and_compaction");
    if (getLong("keeplogfilenum") == 0) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "keep_log_file_num must be greater than 0");
    } else if (isEnabled("allowconcurrentmemtablewrite")
        && families.stream().anyMatch(FamilyDescriptor::hashedMemtable)) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT,
          "a hashed memtable is incompatible with allow_concurrent_memtable_write");
    }
  }

  private void refuseCombination(StatusException.Code code, String firstName, String secondName)
      throws StatusException {
    if (isEnabled(OptionCatalog.toKey(firstName)) && isEnabled(OptionCatalog.toKey(secondName))) {
      throw new StatusException(code, firstName + " is incompatible with " + secondName);
    }
  }

  DatabaseOptions createDatabaseOptions(DatabaseOptions.Access access, NativeCall call) {
    DatabaseOptions.RowCache rowCache = DatabaseOptions.RowCache.NONE;
    if (findValue("rowcache") != null) {
      rowCache =
          call.isBeforeRelease9()
              ? DatabaseOptions.RowCache.ACCEPTS_RANGE_DELETIONS
              : DatabaseOptions.RowCache.REFUSES_RANGE_DELETIONS;
    }
    return new DatabaseOptions(
        access,
        isEnabled("createifmissing"),
        isEnabled("createmissingcolumnfamilies"),
        isEnabled("errorifexists"),
        isEnabled("atomicflush"),
        isEnabled("manualwalflush"),
        isEnabled("avoidflushduringrecovery"),
        isEnabled("avoidflushduringshutdown"),
        getLong("walrecoverymode") == ABSOLUTE_CONSISTENCY,
        findValue("filechecksumgenfactory") != null,
        rowCache);
  }

  FamilyDescriptor createFamilyDescriptor(byte[] name) {
    Object operator = findValue("mergeoperator");
    OptionValues tables =
        findValue("tablefactory") instanceof OptionValues factory
            ? factory
            : new OptionValues("BlockBasedTableConfig");
    return new FamilyDescriptor(
        name.clone(),
        operator instanceof String operatorName
            ? MergeFunction.findByName(operatorName)
            : (MergeFunction) Objects.requireNonNullElse(operator, MergeFunction.NONE),
        getLong("writebuffersize"),
        !isEnabled("disableautocompactions"),
        (int) getLong("usefixedlengthprefixextractor"),
        String.valueOf(findValue("memtablefactory")).toLowerCase(Locale.ROOT).contains("hash"),
        tables.findValue("bloomfilter") != null
            || getValue("memtableprefixbloomsizeratio", Number.class).doubleValue() > 0,
        tables.kind.equals("PlainTableConfig"));
  }
}
