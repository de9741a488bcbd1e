package io.crosscut.platform.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.crosscut.platform.codec.UnsupportedFormatException.UnknownRootVariantException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds a Java type to a message: a record to its fields, and a sealed type to a oneof. */
abstract class MessageCodec implements ValueCodec {
  /** Bounds the recursion of a type that contains itself. */
  private static final int MAX_DEPTH = 64;

  private static final ClassValue<MessageCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected MessageCodec computeValue(Class<?> type) {
          return type.isSealed() ? new SealedCodec(type) : new RecordCodec(type);
        }
      };

  static MessageCodec getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  abstract void prependFields(ValueOutput output, Object value);

  /** Reads up to the limit of {@code input}. */
  abstract Object readFields(CodedInputStream input, int depth) throws IOException;

  @Override
  public final void prependValue(ValueOutput output, Object value) {
    long previousSize = output.getSize();
    prependFields(output, value);
    output.prependLengthSince(previousSize);
  }

  @Override
  public final Object readValue(CodedInputStream input, int depth) throws IOException {
    if (depth == MAX_DEPTH) {
      throw new CorruptDataException("messages are nested more than " + MAX_DEPTH + " deep");
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    Object value = readFields(input, depth + 1);
    input.popLimit(outerLimit);
    return value;
  }

  private static void skipField(CodedInputStream input, int key) throws IOException {
    if (!input.skipField(key)) {
      throw new CorruptDataException("a group ends that has not started");
    }
  }

  /** Returns the value of each of {@code fields}. Without a schema, unknown fields are skipped. */
  private static @Nullable Object[] readValues(
      CodedInputStream input, int depth, @Nullable Schema schema, FieldCodec... fields)
      throws IOException {
    @Nullable Object[] values = new Object[fields.length];
    for (int key = input.readTag(); key != 0; key = input.readTag()) {
      int tag = WireFormat.getTagFieldNumber(key);
      int index = findField(fields, tag);
      if (index >= 0) {
        values[index] = fields[index].readField(input, key, values[index], depth);
      } else {
        skipField(input, key);
        if (schema != null && !schema.isSkippable(tag)) {
          throw new UnsupportedFormatException(schema.describeUnknown("field", tag));
        }
      }
    }
    for (int index = 0; index < fields.length; index++) {
      if (values[index] == null) {
        values[index] = fields[index].createAbsentValue();
      }
    }
    return values;
  }

  private static int findField(FieldCodec[] fields, int tag) {
    if (tag <= fields.length && fields[tag - 1].tag == tag) {
      return tag - 1;
    }
    int index = fields.length - 1;
    while (index >= 0 && fields[index].tag != tag) {
      index--;
    }
    return index;
  }

  /** Binds {@code type} at its first use, because a type can contain itself. */
  static final class Reference implements ValueCodec {
    private final Class<?> type;

    /** A race is harmless, because a codec has only final fields. */
    private @Nullable MessageCodec codec;

    Reference(Class<?> type) {
      this.type = type;
    }

    private MessageCodec resolveCodec() {
      MessageCodec resolved = codec;
      if (resolved == null) {
        resolved = getCodec(type);
        codec = resolved;
      }
      return resolved;
    }

    @Override
    public void prependValue(ValueOutput output, Object value) {
      resolveCodec().prependValue(output, value);
    }

    @Override
    public Object readValue(CodedInputStream input, int depth) throws IOException {
      return resolveCodec().readValue(input, depth);
    }
  }

  /**
   * Binds a record, or another class with a constructor of all its fields. Decoding calls the
   * constructor, so its checks apply. Fields are read through a {@link VarHandle}, because the JVM
   * would generate and compile a class for each hot {@link Field} or accessor.
   */
  private static final class RecordCodec extends MessageCodec {
    private final Schema schema;
    private final Constructor<?> constructor;
    private final FieldCodec[] fields;
    private final VarHandle[] getters;
    private final Class<?>[] fieldTypes;

    /** The indexes of the fields by decreasing tag. */
    private final int[] prependOrder;

    RecordCodec(Class<?> type) {
      schema = Schema.getSchema(type);
      List<Field> components = listComponents(type);
      fields = new FieldCodec[components.size()];
      getters = new VarHandle[fields.length];
      fieldTypes = new Class<?>[fields.length];
      prependOrder = new int[fields.length];
      try {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        for (int index = 0; index < fields.length; index++) {
          Field field = components.get(index);
          fields[index] =
              FieldCodec.createCodec(schema.getTag(field.getName()), field.getAnnotatedType());
          getters[index] = lookup.unreflectVarHandle(field);
          fieldTypes[index] = field.getType();
        }
        constructor = type.getDeclaredConstructor(fieldTypes);
        constructor.setAccessible(true);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot bind " + type.getName(), e);
      }
      for (int index = 0; index < fields.length; index++) {
        int greaterTagCount = 0;
        for (FieldCodec other : fields) {
          greaterTagCount += other.tag > fields[index].tag ? 1 : 0;
        }
        prependOrder[greaterTagCount] = index;
      }
    }

    /** {@link Class#getDeclaredFields} promises no order, so a record's components give it. */
    private static List<Field> listComponents(Class<?> type) {
      Map<String, Field> fieldsByName = new LinkedHashMap<>();
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          fieldsByName.put(field.getName(), field);
        }
      }
      if (type.isRecord()) {
        for (RecordComponent component : type.getRecordComponents()) {
          fieldsByName.put(component.getName(), fieldsByName.remove(component.getName()));
        }
      }
      return List.copyOf(fieldsByName.values());
    }

    @Override
    void prependFields(ValueOutput output, Object value) {
      for (int index : prependOrder) {
        fields[index].prependField(output, readComponent(value, index));
      }
    }

    /** A call whose erased type is that of the field needs no adapter. */
    private @Nullable Object readComponent(Object value, int index) {
      if (fieldTypes[index] == long.class) {
        return (long) getters[index].get(value);
      } else if (fieldTypes[index] == int.class) {
        return (int) getters[index].get(value);
      } else if (fieldTypes[index] == boolean.class) {
        return (boolean) getters[index].get(value);
      }
      return getters[index].get(value);
    }

    @Override
    Object readFields(CodedInputStream input, int depth) throws IOException {
      @Nullable Object[] values = readValues(input, depth, schema, fields);
      try {
        return constructor.newInstance(values);
      } catch (InvocationTargetException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw new CorruptDataException(String.valueOf(e.getCause()), e);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot create " + schema.name(), e);
      }
    }
  }

  /** Has one field for each record that the type permits, directly or not. */
  private static final class SealedCodec extends MessageCodec {
    private final Schema schema;
    private final Map<Class<?>, Integer> tagsByVariant = new HashMap<>();
    private final Map<Integer, Class<?>> variantsByTag = new HashMap<>();

    SealedCodec(Class<?> type) {
      schema = Schema.getSchema(type);
      addVariants(type);
    }

    private void addVariants(Class<?> type) {
      if (type.isSealed()) {
        for (Class<?> subtype : type.getPermittedSubclasses()) {
          addVariants(subtype);
        }
      } else {
        int tag = schema.getTag(type.getSimpleName());
        tagsByVariant.put(type, tag);
        variantsByTag.put(tag, type);
      }
    }

    @Override
    void prependFields(ValueOutput output, Object value) {
      getCodec(value.getClass()).prependValue(output, value);
      output.prependKey(
          requireNonNull(tagsByVariant.get(value.getClass())), WIRETYPE_LENGTH_DELIMITED);
    }

    @Override
    Object readFields(CodedInputStream input, int depth) throws IOException {
      int key = input.readTag();
      if (WireFormat.getTagWireType(key) != WIRETYPE_LENGTH_DELIMITED) {
        throw new CorruptDataException(schema.name() + " has no variant");
      }
      int tag = WireFormat.getTagFieldNumber(key);
      Class<?> variant = variantsByTag.get(tag);
      Object value = null;
      if (variant == null) {
        skipField(input, key);
      } else {
        value = getCodec(variant).readValue(input, depth);
      }
      if (!input.isAtEnd()) {
        throw new CorruptDataException("bytes follow the variant of " + schema.name());
      } else if (value == null) {
        String message = schema.describeUnknown("variant", tag);
        throw depth == 0
            ? new UnknownRootVariantException(message)
            : new UnsupportedFormatException(message);
      }
      return value;
    }
  }

  /** The implicit message of each entry of a map. */
  static final class MapEntryCodec extends MessageCodec {
    private final FieldCodec[] fields;

    MapEntryCodec(FieldCodec keyField, FieldCodec valueField) {
      fields = new FieldCodec[] {keyField, valueField};
    }

    @Override
    void prependFields(ValueOutput output, Object value) {
      fields[1].prependField(output, ((Map.Entry<?, ?>) value).getValue());
      fields[0].prependField(output, ((Map.Entry<?, ?>) value).getKey());
    }

    @Override
    Object readFields(CodedInputStream input, int depth) throws IOException {
      @Nullable Object[] values = readValues(input, depth, null, fields);
      return Map.entry(requireNonNull(values[0]), requireNonNull(values[1]));
    }
  }

  /** A message whose only field is a collection or a map. */
  static final class ContainerCodec extends MessageCodec {
    private final FieldCodec field;

    ContainerCodec(FieldCodec field) {
      this.field = field;
    }

    @Override
    void prependFields(ValueOutput output, Object value) {
      field.prependField(output, value);
    }

    @Override
    Object readFields(CodedInputStream input, int depth) throws IOException {
      return requireNonNull(readValues(input, depth, null, field)[0]);
    }
  }
}
