package io.crosscut.platform.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Converts what release 1.0.0 stored to Protocol Buffers. It knows only the frozen layouts in
 * {@code release-1.0.0.txt} and no Java type, so it never needs a change. The tag of a field,
 * variant or constant is its 1-based index in its layout.
 */
public final class Release1Converter {
  private static final byte CBOR_MAP_START = (byte) 0xBF;
  private static final byte CBOR_ARRAY_START = (byte) 0x9F;
  private static final int MAX_DEPTH = 64;

  /** A line of the file. Only the fields of a record have {@code types} of their own. */
  private record Layout(String kind, List<String> names, List<String> types) {}

  /** A {@code Long}, a {@code byte[]}, a {@code long[]} or a {@link Fields}, with its tag. */
  private record Field(int tag, Object value) {}

  private record Fields(List<Field> list) {
    Fields() {
      this(new ArrayList<>());
    }

    Fields addField(int tag, Object value) {
      list.add(new Field(tag, value));
      return this;
    }
  }

  private static final class Layouts {
    static final Map<String, Layout> BY_NAME = loadLayouts();
  }

  private static final class Cbor {
    static final CBORMapper MAPPER = new CBORMapper();
  }

  private static final ClassValue<Schema> ROOT_SCHEMAS =
      new ClassValue<>() {
        @Override
        protected Schema computeValue(Class<?> type) {
          return Schema.getSchema(type);
        }
      };

  private Release1Converter() {}

  /**
   * Returns {@code bytes} itself unless it starts as a positional or a CBOR value did. No message
   * starts that way, because the tag would be 0 or the wire type 7.
   */
  static byte[] convertIfOld(byte[] bytes, Class<?> type) throws CorruptDataException {
    boolean isOld =
        bytes.length > 0
            && (bytes[0] == 0 || bytes[0] == CBOR_MAP_START || bytes[0] == CBOR_ARRAY_START)
            && getRootName(type) != null;
    return isOld ? convertValue(bytes, type, bytes[0] != 0) : bytes;
  }

  /** Converts the body of a file, whose value may also be a scalar. */
  public static byte[] convertCbor(byte[] bytes, Class<?> type) throws CorruptDataException {
    return convertValue(bytes, type, true);
  }

  private static byte[] convertValue(byte[] bytes, Class<?> type, boolean isCbor)
      throws CorruptDataException {
    String name = requireNonNull(getRootName(type));
    try {
      Object value =
          isCbor ? readCborValue(Cbor.MAPPER.readTree(bytes), name) : readPositional(bytes, name);
      ValueOutput output = new ValueOutput();
      prependFields(output, (Fields) value);
      return output.toByteArray();
    } catch (RuntimeException e) {
      throw new CorruptDataException("cannot decode " + name + " of release 1.0.0: " + e, e);
    }
  }

  private static @Nullable String getRootName(Class<?> type) {
    return ROOT_SCHEMAS.get(type).release1Layout();
  }

  private static Object readCborValue(JsonNode node, String type) {
    return switch (type) {
      case "int", "long" -> node.isString() ? Long.parseLong(node.asString()) : node.longValue();
      case "boolean" -> node.booleanValue() ? 1L : 0L;
      case "String" -> node.stringValue().getBytes(UTF_8);
      case "bytes", "UUID" -> node.binaryValue();
      case "longs" -> node.asArray().valueStream().mapToLong(JsonNode::longValue).toArray();
      default -> readCborStructure(node, getLayout(type));
    };
  }

  private static Object readCborStructure(JsonNode node, Layout layout) {
    Fields fields = new Fields();
    if (layout.kind.equals("enum")) {
      return (long) findTag(layout, node.stringValue().hashCode());
    } else if (layout.kind.equals("union")) {
      String variant = node.required(0).stringValue();
      return fields.addField(
          findTag(layout, variant.hashCode()), readCborValue(node.required(1), variant));
    }
    for (int index = 0; index < layout.names.size(); index++) {
      JsonNode value =
          switch (layout.kind) {
            case "wrapper" -> node;
            case "dotted" -> Cbor.MAPPER.stringNode(node.stringValue().split("\\.", -1)[index]);
            default -> node.required(layout.names.get(index));
          };
      addCborField(fields, index + 1, value, layout.types.get(index));
    }
    return finishRecord(layout, fields);
  }

  private static void addCborField(Fields fields, int tag, JsonNode node, String type) {
    String[] entryTypes = type.split("=>", -1);
    if (entryTypes.length == 2) {
      for (Map.Entry<String, JsonNode> entry : node.asObject().properties()) {
        Object key = readCborValue(Cbor.MAPPER.stringNode(entry.getKey()), entryTypes[0]);
        Object value = readCborValue(entry.getValue(), entryTypes[1]);
        fields.addField(tag, new Fields().addField(1, key).addField(2, value));
      }
    } else if (type.endsWith("*")) {
      for (JsonNode element : node.asArray()) {
        fields.addField(tag, readCborValue(element, removeSuffix(type)));
      }
    } else if (!type.endsWith("?")) {
      fields.addField(tag, readCborValue(node, type));
    } else if (!node.isNull()) {
      fields.addField(tag, readCborValue(node, removeSuffix(type)));
    }
  }

  /** Reads a 32-bit length, that many bytes of fields, and the content of each byte array. */
  private static Object readPositional(byte[] bytes, String type) throws CorruptDataException {
    ByteReader payloads = new ByteReader(bytes, 0, bytes.length);
    int fieldBytes = ByteBuffer.wrap(payloads.readBytes(Integer.BYTES)).getInt();
    ByteReader input = new ByteReader(bytes, payloads.skipBytes(fieldBytes), fieldBytes);
    Object value = new PositionalReader(input, payloads).readValue(type, 0);
    if (input.hasRemaining() || payloads.hasRemaining()) {
      throw new CorruptDataException("bytes follow the " + type + " of release 1.0.0");
    }
    return value;
  }

  /** Numbers and counts are unsigned LEB128. A byte precedes a nullable value; 0 means null. */
  private record PositionalReader(ByteReader input, ByteReader payloads) {
    Object readValue(String type, int depth) throws CorruptDataException {
      return switch (type) {
        case "long", "boolean" -> input.readVarLong();
        case "int" -> (long) (int) input.readVarLong();
        case "String" -> input.readBytes(input.readVarInt());
        case "bytes" -> payloads.readBytes(input.readVarInt());
        case "UUID" -> input.readBytes(2 * Long.BYTES);
        case "longs" -> {
          long[] values = new long[readElementCount()];
          for (int index = 0; index < values.length; index++) {
            values[index] = input.readVarLong();
          }
          yield values;
        }
        default -> readStructure(getLayout(type), depth + 1);
      };
    }

    private Object readStructure(Layout layout, int depth) throws CorruptDataException {
      Fields fields = new Fields();
      if (depth > MAX_DEPTH) {
        throw new CorruptDataException("values are nested more than " + MAX_DEPTH + " deep");
      } else if (layout.kind.equals("enum")) {
        return (long) findTag(layout, (int) input.readVarLong());
      } else if (layout.kind.equals("union")) {
        int tag = findTag(layout, (int) input.readVarLong());
        return fields.addField(tag, readValue(layout.names.get(tag - 1), depth));
      }
      for (int index = 0; index < layout.types.size(); index++) {
        addField(fields, index + 1, layout.types.get(index), depth);
      }
      return finishRecord(layout, fields);
    }

    private void addField(Fields fields, int tag, String type, int depth)
        throws CorruptDataException {
      int arrowIndex = type.indexOf("=>");
      if (arrowIndex >= 0) {
        for (int count = readElementCount(); count > 0; count--) {
          Fields entry = new Fields().addField(1, readValue(type.substring(0, arrowIndex), depth));
          fields.addField(tag, entry.addField(2, readValue(type.substring(arrowIndex + 2), depth)));
        }
      } else if (type.endsWith("*") || type.endsWith("?")) {
        for (int count = readElementCount(); count > 0; count--) {
          fields.addField(tag, readValue(removeSuffix(type), depth));
        }
      } else {
        fields.addField(tag, readValue(type, depth));
      }
    }

    /** Each element takes at least one byte. */
    private int readElementCount() throws CorruptDataException {
      int count = input.readVarInt();
      ByteReader.checkLength(count, input.getRemainingBytes());
      return count;
    }
  }

  private static Fields finishRecord(Layout layout, Fields fields) {
    if (layout.kind.equals("zipped")) {
      long[] second = (long[]) fields.list.removeLast().value;
      Field first = fields.list.removeLast();
      for (int index = 0; index < second.length; index++) {
        ByteBuffer pair = ByteBuffer.allocate(2 * Long.BYTES);
        pair.putLong(((long[]) first.value)[index]).putLong(second[index]);
        fields.addField(first.tag, new Fields().addField(1, pair.array()));
      }
    }
    return fields;
  }

  private static void prependFields(ValueOutput output, Fields fields) {
    for (Field field : fields.list.reversed()) {
      long previousSize = output.getSize();
      switch (field.value) {
        case Long number -> output.prependVarint(number);
        case byte[] bytes -> output.prependBytes(bytes);
        case Fields nested -> {
          prependFields(output, nested);
          output.prependLengthSince(previousSize);
        }
        default -> ValueCodec.Scalar.PACKED_INT64.prependValue(output, field.value);
      }
      output.prependKey(
          field.tag, field.value instanceof Long ? WIRETYPE_VARINT : WIRETYPE_LENGTH_DELIMITED);
    }
  }

  /** The positional encoding identified a variant or constant by the hash code of its name. */
  private static int findTag(Layout layout, int nameHash) {
    for (int index = 0; index < layout.names.size(); index++) {
      if (layout.names.get(index).hashCode() == nameHash) {
        return index + 1;
      }
    }
    throw new IllegalArgumentException("the value is none of " + layout.names);
  }

  private static String removeSuffix(String type) {
    return type.substring(0, type.length() - 1);
  }

  private static Layout getLayout(String name) {
    return requireNonNull(Layouts.BY_NAME.get(name), name);
  }

  private static Map<String, Layout> loadLayouts() {
    Map<String, Layout> layouts = new HashMap<>();
    try (InputStream input = Release1Converter.class.getResourceAsStream("release-1.0.0.txt")) {
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        List<String> words = List.of(line.split(" ", -1));
        if (!line.isEmpty() && !line.startsWith("#")) {
          Layout layout = new Layout(words.getFirst(), new ArrayList<>(), new ArrayList<>());
          for (String member : words.subList(2, words.size())) {
            layout.names.add(member.replaceFirst(":.*", ""));
            layout.types.add(member.replaceFirst(".*:", ""));
          }
          layouts.put(words.get(1), layout);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return layouts;
  }
}
