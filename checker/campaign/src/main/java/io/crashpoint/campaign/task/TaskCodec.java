package io.crashpoint.campaign.task;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.crashpoint.explorer.SearchSnapshot;
import io.crashpoint.explorer.plan.SummaryBatch;
import io.crashpoint.report.evidence.StoredText;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Encodes a campaign's values, field by field, as a version byte and compressed Smile. Only the
 * Crashpoint build that wrote them reads them.
 */
public final class TaskCodec {
  private static final int VERSION = 2;

  private record StoredConfig(
      String text, SortedMap<String, String> options, List<String> corpus) {}

  private final SimpleModule module = new SimpleModule();
  private final ObjectMapper mapper;

  public TaskCodec() {
    addConversion(StoredText.class, String.class, StoredText::readText, StoredText::wrapText);
    mapper = createMapper();
  }

  /** Encodes snapshots, texts and summary batches as the hashes that their writers give them. */
  public TaskCodec(
      Function<SearchSnapshot, String> writer,
      Function<String, SearchSnapshot> reader,
      Function<StoredText, String> textWriter,
      Function<String, StoredText> textReader,
      Function<SummaryBatch, String> batchWriter,
      Function<String, SummaryBatch> batchReader) {
    addConversion(SummaryBatch.class, String.class, batchWriter, batchReader);
    addConversion(StoredText.class, String.class, textWriter, textReader);
    addConversion(SearchSnapshot.class, String.class, writer, reader);
    mapper = createMapper();
  }

  public byte[] encodeValue(Object value) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(VERSION);
    mapper.writeValue(new DeflaterOutputStream(output), value);
    return output.toByteArray();
  }

  public <T> T decodeValue(byte[] bytes, Class<T> type) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(bytes);
    if (input.read() != VERSION) {
      throw new IOException("expected a " + type.getSimpleName() + " in format version " + VERSION);
    }
    // Reading to the end verifies the checksum.
    try (InputStream inflated = new InflaterInputStream(input)) {
      return mapper.readValue(inflated.readAllBytes(), type);
    }
  }

  private ObjectMapper createMapper() {
    addConversion(Path.class, String.class, Path::toString, Path::of);
    addConversion(
        CampaignConfig.class, StoredConfig.class, TaskCodec::storeConfig, TaskCodec::parseConfig);
    module.registerSubtypes(CampaignTask.class.getPermittedSubclasses());
    module.registerSubtypes(TaskOutput.class.getPermittedSubclasses());
    return SmileMapper.builder()
        .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
        // A library's log lines and messages may hold unpaired surrogates.
        .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
        .visibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
        .addModule(module)
        .build();
  }

  private <T, S> void addConversion(
      Class<T> type, Class<S> storedType, Function<T, S> encoder, Function<S, T> decoder) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            provider.defaultSerializeValue(encoder.apply(value), generator);
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return decoder.apply(context.readValue(parser, storedType));
          }
        });
  }

  private static StoredConfig storeConfig(CampaignConfig config) {
    return new StoredConfig(config.text(), config.formatOptions(), config.corpus());
  }

  private static CampaignConfig parseConfig(StoredConfig stored) {
    CampaignConfig config = ConfigReader.parse("submitted configuration", stored.text());
    for (Option<?> option : Option.listOptions()) {
      config = config.withParsedOption(option, stored.options().get(option.getKey()));
    }
    return config.withCorpus(stored.corpus());
  }
}
