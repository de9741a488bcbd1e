package io.crosscut.platform.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds one Java value to all occurrences of the field {@code tag} of a message. */
abstract class FieldCodec {
  final int tag;
  final ValueCodec codec;

  private FieldCodec(int tag, ValueCodec codec) {
    this.tag = tag;
    this.codec = codec;
  }

  /**
   * Returns the codec of a component. A collection or map is a repeated field; if it is nullable or
   * an element, it is the field 1 of a message of its own.
   */
  static FieldCodec createCodec(int tag, AnnotatedType type) {
    boolean isNullable = type.isAnnotationPresent(Nullable.class);
    return isNullable || !(type instanceof AnnotatedParameterizedType container)
        ? new Singular(tag, createValueCodec(type), isNullable, isNullable)
        : new Repeated(tag, container);
  }

  private static ValueCodec createValueCodec(AnnotatedType type) {
    return type instanceof AnnotatedParameterizedType container
        ? new MessageCodec.ContainerCodec(new Repeated(1, container))
        : ValueCodec.createCodec((Class<?>) type.getType());
  }

  abstract void prependField(ValueOutput output, @Nullable Object value);

  /** Reads what follows {@code key}, and returns it combined with the earlier occurrences. */
  abstract Object readField(CodedInputStream input, int key, @Nullable Object earlier, int depth)
      throws IOException;

  abstract @Nullable Object createAbsentValue() throws CorruptDataException;

  final void prependOccurrence(ValueOutput output, Object value) {
    codec.prependValue(output, value);
    output.prependKey(tag, codec.getWireType());
  }

  final Object readOccurrence(CodedInputStream input, int key, int depth) throws IOException {
    if (WireFormat.getTagWireType(key) != codec.getWireType()) {
      throw new CorruptDataException(
          "field " + tag + " has the wire type " + WireFormat.getTagWireType(key));
    }
    return codec.readValue(input, depth);
  }

  private static final class Singular extends FieldCodec {
    private final boolean isNullable;
    private final @Nullable Object omittedValue;

    Singular(int tag, ValueCodec codec, boolean isNullable, boolean writesDefault) {
      super(tag, codec);
      this.isNullable = isNullable;
      omittedValue = writesDefault ? null : codec.getDefaultValue();
    }

    @Override
    void prependField(ValueOutput output, @Nullable Object value) {
      if (value == null ? !isNullable : !Objects.deepEquals(omittedValue, value)) {
        prependOccurrence(output, requireNonNull(value, "a component that is not nullable"));
      }
    }

    @Override
    Object readField(CodedInputStream input, int key, @Nullable Object earlier, int depth)
        throws IOException {
      return readOccurrence(input, key, depth);
    }

    @Override
    @Nullable Object createAbsentValue() throws CorruptDataException {
      if (!isNullable && codec.getDefaultValue() == null) {
        throw new CorruptDataException("field " + tag + " is absent");
      }
      return isNullable ? null : codec.getDefaultValue();
    }
  }

  /** Keeps the order of the elements or entries. Numbers and constants are packed. */
  private static final class Repeated extends FieldCodec {
    private final Class<?> containerType;
    private final boolean isPacked;

    Repeated(int tag, AnnotatedParameterizedType type) {
      super(tag, createElementCodec(type.getAnnotatedActualTypeArguments()));
      containerType = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
      isPacked = codec.getWireType() != WIRETYPE_LENGTH_DELIMITED;
    }

    private static ValueCodec createElementCodec(AnnotatedType[] arguments) {
      ValueCodec first = createValueCodec(arguments[0]);
      return arguments.length == 1
          ? first
          : new MessageCodec.MapEntryCodec(
              new Singular(1, first, false, true),
              new Singular(2, createValueCodec(arguments[1]), false, true));
    }

    @Override
    void prependField(ValueOutput output, @Nullable Object value) {
      Object[] elements =
          (value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) requireNonNull(value))
              .toArray();
      long previousSize = output.getSize();
      for (int index = elements.length - 1; index >= 0; index--) {
        if (isPacked) {
          codec.prependValue(output, elements[index]);
        } else {
          prependOccurrence(output, elements[index]);
        }
      }
      if (isPacked && elements.length > 0) {
        output.prependLengthSince(previousSize);
        output.prependKey(tag, WIRETYPE_LENGTH_DELIMITED);
      }
    }

    @Override
    Object readField(CodedInputStream input, int key, @Nullable Object earlier, int depth)
        throws IOException {
      Object container = earlier == null ? createAbsentValue() : earlier;
      if (isPacked && WireFormat.getTagWireType(key) == WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (input.getBytesUntilLimit() > 0) {
          addElement(container, codec.readValue(input, depth));
        }
        input.popLimit(outerLimit);
      } else {
        addElement(container, readOccurrence(input, key, depth));
      }
      return container;
    }

    @SuppressWarnings("unchecked") // The codec has the declared element type.
    private static void addElement(Object container, Object element) {
      if (element instanceof Map.Entry<?, ?> entry) {
        ((Map<Object, Object>) container).put(entry.getKey(), entry.getValue());
      } else {
        ((Collection<Object>) container).add(element);
      }
    }

    @Override
    Object createAbsentValue() {
      if (containerType.isAssignableFrom(ArrayList.class)) {
        return new ArrayList<>();
      } else if (containerType.isAssignableFrom(LinkedHashSet.class)) {
        return new LinkedHashSet<>();
      } else if (containerType.isAssignableFrom(LinkedHashMap.class)) {
        return new LinkedHashMap<>();
      } else if (containerType.isAssignableFrom(TreeMap.class)) {
        return new TreeMap<>();
      }
      throw new LinkageError(containerType + " has no encoding");
    }
  }
}
