package com.lumendome.host;

import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** JSON as the HTTP interfaces speak it: records, with names in snake case. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  /** For requests. Jackson would take an empty text for an absent time or number. */
  private static final JsonMapper STRICT =
      MAPPER
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .withCoercionConfig(
              LogicalType.Integer,
              it -> it.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .addModule(new SimpleModule().addDeserializer(Instant.class, new TypedTime()))
          .build();

  private static final class TypedTime extends ValueDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser json, DeserializationContext context) {
      return json.hasToken(JsonToken.VALUE_STRING)
          ? TypedInput.time(json.getString()).toInstant()
          : MAPPER.treeToValue(context.readTree(json), Instant.class);
    }
  }

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Skips unknown names, so that an answer from a newer node can be read. */
  public static <T> T read(byte[] json, Class<T> type) {
    return read(json, MAPPER.readerFor(type), type);
  }

  /** For a record's constructor: a field that the JSON lacks comes as null, whatever its type. */
  public static void requirePresent(Object... fields) {
    if (Arrays.asList(fields).contains(null)) {
      throw new BadInputException("a field is missing");
    }
  }

  /** Refuses unknown names, so that a misspelled option is not ignored. */
  public static <T> T readStrictly(byte[] json, Class<T> type) {
    return read(json, STRICT.readerFor(type), type);
  }

  private static <T> T read(byte[] json, ObjectReader reader, Class<T> type) {
    try {
      T value = type.cast(reader.readValue(json));
      if (value == null) {
        throw new BadInputException("the JSON is null");
      }
      return value;
    } catch (JacksonException e) {
      throw new BadInputException("the JSON cannot be used: " + e.getOriginalMessage(), e);
    }
  }

  /** Writes its length first, so that other data may follow. */
  public static void save(Object value, DataOutput out) throws IOException {
    byte[] json = write(value);
    out.writeInt(json.length);
    out.write(json);
  }

  /** Reads what {@link #save} wrote. */
  public static <T> T load(DataInput in, Class<T> type) throws IOException {
    byte[] json = new byte[in.readInt()];
    in.readFully(json);
    return read(json, type);
  }
}
