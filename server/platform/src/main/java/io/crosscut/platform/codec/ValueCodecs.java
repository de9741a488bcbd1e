package io.crosscut.platform.codec;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the codec of a type.
 *
 * <ul>
 *   <li>An {@code int} or {@code long} is unsigned LEB128, a boolean one byte, a {@code double} 8
 *       bytes and a UUID 16.
 *   <li>A string (in UTF-8), an array, a collection and a map are a count and the elements. A byte
 *       array has only its count here.
 *   <li>A record is its components in order.
 *   <li>An enum constant is the {@link String#hashCode} of its name. A value of a sealed type is
 *       that of its class's simple name, and then the record.
 *   <li>A boolean precedes a {@link Nullable} value, and is false for null. Nothing else is null.
 * </ul>
 */
final class ValueCodecs {
  @FunctionalInterface
  private interface Reader {
    Object readValue(ValueInput input) throws CorruptDataException;
  }

  private static final Map<Class<?>, ValueCodec> BASIC_CODECS =
      Map.ofEntries(
          defineCodec(Boolean.class, ValueOutput::writeBoolean, ValueInput::readBoolean),
          defineCodec(Integer.class, ValueOutput::writeInt, ValueInput::readInt),
          defineCodec(Long.class, ValueOutput::writeLong, ValueInput::readLong),
          defineCodec(Double.class, ValueOutput::writeDouble, ValueInput::readDouble),
          defineCodec(UUID.class, ValueOutput::writeUuid, ValueInput::readUuid),
          defineCodec(String.class, ValueOutput::writeString, ValueInput::readString),
          defineCodec(long[].class, ValueOutput::writeLongs, ValueInput::readLongs),
          defineCodec(byte[].class, ValueOutput::writePayload, ValueInput::readPayload));

  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          ValueCodec basic = BASIC_CODECS.get(MethodType.methodType(type).wrap().returnType());
          if (basic != null) {
            return basic;
          } else if (type.isAnnotationPresent(EncodedAs.class)) {
            return ConvertingCodec.create(type, type.getAnnotation(EncodedAs.class).value());
          } else if (type.isEnum()) {
            return new EnumCodec(type);
          } else if (type.isSealed()) {
            return new SealedCodec(type);
          } else if (type.isArray()) {
            return new ArrayCodec(
                type.getComponentType(), new NestedCodec(type.getComponentType()));
          }
          return RecordCodecGenerator.generateCodec(type);
        }
      };

  private ValueCodecs() {}

  static ValueCodec getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  static ValueCodec createComponentCodec(AnnotatedType type) {
    return type.getType() instanceof Class<?> plain && !type.isAnnotationPresent(Nullable.class)
        ? getCodec(plain)
        : createNestedCodec(type);
  }

  /**
   * Returns the codec of a value that may be absent, and through which a type can contain itself.
   */
  private static ValueCodec createNestedCodec(AnnotatedType type) {
    ValueCodec codec =
        type instanceof AnnotatedParameterizedType generic
            ? createContainerCodec(generic)
            : new NestedCodec((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? new NullableCodec(codec) : codec;
  }

  private static ValueCodec createContainerCodec(AnnotatedParameterizedType type) {
    Class<?> container = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
    ValueCodec first = createNestedCodec(arguments[0]);
    if (container.isAssignableFrom(ArrayList.class)) {
      return new CollectionCodec(first, ArrayList::new);
    } else if (container.isAssignableFrom(LinkedHashSet.class)) {
      return new CollectionCodec(first, LinkedHashSet::new);
    } else if (container.isAssignableFrom(LinkedHashMap.class)) {
      return new MapCodec(first, createNestedCodec(arguments[1]), LinkedHashMap::new);
    } else if (container.isAssignableFrom(TreeMap.class)) {
      return new MapCodec(first, createNestedCodec(arguments[1]), TreeMap::new);
    }
    throw new UnsupportedOperationException(type + " has no binary encoding");
  }

  private static <T> Map.Entry<Class<?>, ValueCodec> defineCodec(
      Class<T> type, BiConsumer<ValueOutput, T> writer, Reader reader) {
    return Map.entry(
        type,
        new ValueCodec() {
          @Override
          public void writeValue(ValueOutput output, Object value) {
            writer.accept(output, type.cast(value));
          }

          @Override
          public Object readValue(ValueInput input) throws CorruptDataException {
            return reader.readValue(input);
          }
        });
  }

  /** Derives the codec of {@code type} at its first use. */
  private record NestedCodec(Class<?> type) implements ValueCodec {
    @Override
    public void writeValue(ValueOutput output, Object value) {
      getCodec(type).writeValue(output, value);
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      return input.readNestedValue(getCodec(type));
    }
  }

  private record ConvertingCodec(ValueCodec codec, Method encoder, Method decoder)
      implements ValueCodec {
    static ConvertingCodec create(Class<?> type, Class<?> encodingType) {
      try {
        return new ConvertingCodec(
            getCodec(encodingType),
            encodingType.getMethod("fromValue", type),
            encodingType.getMethod("toValue"));
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException(e);
      }
    }

    @Override
    public void writeValue(ValueOutput output, Object value) {
      try {
        codec.writeValue(output, encoder.invoke(null, value));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(e);
      }
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      try {
        return decoder.invoke(codec.readValue(input));
      } catch (ReflectiveOperationException e) {
        throw new CorruptDataException("the encoding is invalid: " + e.getCause());
      }
    }
  }

  private record NullableCodec(ValueCodec codec) implements ValueCodec {
    @Override
    public void writeValue(ValueOutput output, @Nullable Object value) {
      output.writeBoolean(value != null);
      if (value != null) {
        codec.writeValue(output, value);
      }
    }

    @Override
    @SuppressWarnings("NullAway") // The result goes only where the declaration is Nullable.
    public @Nullable Object readValue(ValueInput input) throws CorruptDataException {
      return input.readBoolean() ? codec.readValue(input) : null;
    }
  }

  private record ArrayCodec(Class<?> elementType, ValueCodec codec) implements ValueCodec {
    @Override
    public void writeValue(ValueOutput output, Object array) {
      output.writeInt(Array.getLength(array));
      for (int index = 0; index < Array.getLength(array); index++) {
        codec.writeValue(output, Array.get(array, index));
      }
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      Object array = Array.newInstance(elementType, input.readElementCount());
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, codec.readValue(input));
      }
      return array;
    }
  }

  private record CollectionCodec(ValueCodec codec, Supplier<Collection<Object>> factory)
      implements ValueCodec {
    @Override
    public void writeValue(ValueOutput output, Object value) {
      Collection<?> elements = (Collection<?>) value;
      output.writeInt(elements.size());
      for (Object element : elements) {
        codec.writeValue(output, element);
      }
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      Collection<Object> elements = factory.get();
      for (int count = input.readElementCount(); count > 0; count--) {
        elements.add(codec.readValue(input));
      }
      return elements;
    }
  }

  private record MapCodec(
      ValueCodec keyCodec, ValueCodec valueCodec, Supplier<Map<Object, Object>> factory)
      implements ValueCodec {
    @Override
    public void writeValue(ValueOutput output, Object value) {
      Map<?, ?> map = (Map<?, ?>) value;
      output.writeInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyCodec.writeValue(output, entry.getKey());
        valueCodec.writeValue(output, entry.getValue());
      }
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      Map<Object, Object> map = factory.get();
      for (int count = input.readElementCount(); count > 0; count--) {
        map.put(keyCodec.readValue(input), valueCodec.readValue(input));
      }
      return map;
    }
  }

  /** Identifies each of a fixed set of variants by the hash of its name. */
  private abstract static class VariantCodec<T> implements ValueCodec {
    private final Map<Integer, T> variantsByTag;

    /** Fails if two names have the same hash. */
    VariantCodec(Stream<T> variants, Function<T, String> nameAccessor) {
      variantsByTag =
          variants.collect(
              Collectors.toMap(nameAccessor.andThen(String::hashCode), Function.identity()));
    }

    final T readVariant(ValueInput input) throws CorruptDataException {
      int tag = input.readInt();
      T variant = variantsByTag.get(tag);
      if (variant == null) {
        throw new CorruptDataException("tag " + tag + " is unknown");
      }
      return variant;
    }
  }

  private static final class EnumCodec extends VariantCodec<Object> {
    EnumCodec(Class<?> type) {
      super(Arrays.stream(type.getEnumConstants()), constant -> ((Enum<?>) constant).name());
    }

    @Override
    public void writeValue(ValueOutput output, Object value) {
      output.writeInt(((Enum<?>) value).name().hashCode());
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      return readVariant(input);
    }
  }

  /** Derives a variant's codec at its first use, because most processes use few of them. */
  private static final class SealedCodec extends VariantCodec<Class<?>> {
    SealedCodec(Class<?> type) {
      super(streamVariants(type).distinct(), Class::getSimpleName);
    }

    private static Stream<Class<?>> streamVariants(Class<?> type) {
      return type.isSealed()
          ? Arrays.stream(type.getPermittedSubclasses()).flatMap(SealedCodec::streamVariants)
          : Stream.of(type);
    }

    @Override
    public void writeValue(ValueOutput output, Object value) {
      output.writeInt(value.getClass().getSimpleName().hashCode());
      getCodec(value.getClass()).writeValue(output, value);
    }

    @Override
    public Object readValue(ValueInput input) throws CorruptDataException {
      return input.readNestedValue(getCodec(readVariant(input)));
    }
  }
}
