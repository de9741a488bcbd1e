package io.crosscut.bench;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.RecordComponents;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes the records that the processes of one run exchange. They run one build, so these need no
 * schema. Decoding refuses a null or absent component, and null elements in it, unless the
 * component is {@code Nullable}.
 */
public final class Cbor {
  private static final CBORMapper MAPPER = createMapperBuilder().build();

  private Cbor() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) throws CorruptDataException {
    return decode(MAPPER.readerFor(type), bytes, type);
  }

  static <T> T decode(ObjectReader reader, byte[] bytes, Class<T> type)
      throws CorruptDataException {
    try {
      Object value = reader.readValue(bytes);
      if (value == null) {
        throw new CorruptDataException("expected " + type.getSimpleName() + " but found null");
      }
      return type.cast(value);
    } catch (JacksonException e) {
      throw new CorruptDataException(
          "cannot decode " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
    }
  }

  static CBORMapper.Builder createMapperBuilder() {
    return CBORMapper.builder()
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .annotationIntrospector(new NullnessIntrospector());
  }

  private static final class NullnessIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
      return annotated instanceof AnnotatedMember member
              && RecordComponents.findNonNullComponent(member).isPresent()
          ? JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL)
          : super.findSetterInfo(config, annotated);
    }
  }
}
