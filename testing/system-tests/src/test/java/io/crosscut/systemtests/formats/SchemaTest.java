package io.crosscut.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.Schema;
import io.crosscut.systemtests.fuzz.RecordGenerator;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks the Java types against the schema files, and the codec against protobuf-java. */
class SchemaTest {
  /** Every other value that a process decodes comes from a disk or a Raft log. */
  private static final Set<String> TRANSIENT_ROOTS =
      Set.of("ProtocolMessage", "Envelope", "Evidence");

  @Test
  void bindsEachDefinitionToOneJavaType() {
    assertThat(EncodedTypes.ALL.stream().map(type -> Schema.getSchema(type).name()))
        .doesNotHaveDuplicates()
        .hasSameElementsAs(EncodedTypes.DESCRIPTORS_BY_NAME.keySet());
  }

  @Test
  void declaresExactlyTheMembersOfEachJavaType() {
    for (Class<?> type : EncodedTypes.ALL) {
      assertThat(describeMembers(EncodedTypes.getDescriptor(type)))
          .as("the schema of %s", type.getName())
          .isEqualTo(describeExpectedMembers(type));
    }
  }

  @Test
  void definesEachStoredTypeInAFileOfStoredTypes() {
    for (Class<?> root : EncodedTypes.ROOTS) {
      if (!TRANSIENT_ROOTS.contains(root.getSimpleName())) {
        assertThat(EncodedTypes.listTypesWithin(root))
            .as("the types within %s that are not in a *stored.proto", root.getName())
            .allMatch(type -> Schema.getSchema(type).isStored());
      }
    }
  }

  @Test
  void encodesEveryTypeAsTheLibraryDoes() throws IOException {
    for (Class<?> type : EncodedTypes.ALL) {
      for (int seed = 0; seed < 20 && !type.isEnum(); seed++) {
        checkEncoding(type, new RecordGenerator(new SplittableRandom(seed)));
      }
    }
  }

  private static <T> void checkEncoding(Class<T> type, RecordGenerator generator)
      throws IOException {
    T value = generator.createValue(type);
    byte[] bytes = BinaryCodec.encode(value, type);
    assertThat(parseKnownFields((Descriptor) EncodedTypes.getDescriptor(type), bytes).toByteArray())
        .as("%s", value)
        .isEqualTo(bytes);
    assertThat(BinaryCodec.decode(bytes, type)).usingRecursiveComparison().isEqualTo(value);
  }

  static DynamicMessage parseKnownFields(Descriptor descriptor, byte[] bytes) throws IOException {
    return DiscardUnknownFieldsParser.wrap(
            DynamicMessage.getDefaultInstance(descriptor).getParserForType())
        .parseFrom(bytes);
  }

  /** Returns the type of each field by tag, and an empty string for each constant. */
  private static Map<Integer, String> describeMembers(GenericDescriptor descriptor) {
    Map<Integer, String> members = new TreeMap<>();
    if (descriptor instanceof EnumDescriptor enumType) {
      enumType.getValues().forEach(constant -> members.put(constant.getNumber(), ""));
    } else {
      for (FieldDescriptor field : ((Descriptor) descriptor).getFields()) {
        members.put(field.getNumber(), describeField(field));
      }
    }
    return members;
  }

  static String describeField(FieldDescriptor field) {
    if (field.isMapField()) {
      List<FieldDescriptor> entry = field.getMessageType().getFields();
      return "map<" + describeValue(entry.get(0)) + "," + describeValue(entry.get(1)) + ">";
    } else if (field.isRepeated()) {
      return "repeated<" + describeValue(field) + ">";
    } else if (field.getRealContainingOneof() != null) {
      return "variant<" + describeValue(field) + ">";
    }
    return field.toProto().getProto3Optional()
        ? "optional<" + describeValue(field) + ">"
        : describeValue(field);
  }

  /** A message that is declared within another one holds only a collection or a map. */
  private static String describeValue(FieldDescriptor field) {
    return switch (field.getType()) {
      case ENUM -> field.getEnumType().getName();
      case MESSAGE ->
          field.getMessageType().getContainingType() == null
              ? field.getMessageType().getName()
              : describeField(field.getMessageType().findFieldByNumber(1));
      default -> field.getType().name().toLowerCase(Locale.ROOT);
    };
  }

  private static Map<Integer, String> describeExpectedMembers(Class<?> type) {
    Schema schema = Schema.getSchema(type);
    Map<Integer, String> members = new TreeMap<>();
    if (type.isEnum()) {
      members.put(0, "");
      for (Object constant : type.getEnumConstants()) {
        assertThat(members.put(schema.getTag((Enum<?>) constant), "")).as("%s", constant).isNull();
      }
    } else if (type.isSealed()) {
      for (Class<?> variant : EncodedTypes.listVariants(type)) {
        members.put(
            schema.getTag(variant.getSimpleName()), "variant<" + describeClass(variant) + ">");
      }
    } else {
      for (Field component : EncodedTypes.listComponents(type)) {
        members.put(schema.getTag(component.getName()), describeType(component.getAnnotatedType()));
      }
    }
    return members;
  }

  private static String describeType(AnnotatedType type) {
    String description;
    if (type instanceof AnnotatedParameterizedType container) {
      AnnotatedType[] arguments = container.getAnnotatedActualTypeArguments();
      description =
          arguments.length == 1
              ? "repeated<" + describeType(arguments[0]) + ">"
              : "map<" + describeType(arguments[0]) + "," + describeType(arguments[1]) + ">";
    } else {
      description = describeClass((Class<?>) type.getType());
    }
    return type.isAnnotationPresent(Nullable.class) ? "optional<" + description + ">" : description;
  }

  private static String describeClass(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> "bool";
      case "int", "Integer" -> "int32";
      case "long", "Long" -> "int64";
      case "double", "Double" -> "double";
      case "String" -> "string";
      case "byte[]", "UUID" -> "bytes";
      case "long[]" -> "repeated<int64>";
      default -> EncodedTypes.getDescriptor(type).getName();
    };
  }
}
