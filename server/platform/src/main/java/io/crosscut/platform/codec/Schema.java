package io.crosscut.platform.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.DescriptorProto.ReservedRange;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumValueDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition of one message or enum in a schema file.
 *
 * @param name the full name
 * @param isStored whether the file's name ends with {@code stored.proto}
 * @param tagsByName the tag of each field or constant, by {@link #normalizeName}
 * @param reservedRanges the first and the following tag of each range of removed fields
 * @param release1Layout see {@code options.proto}
 */
public record Schema(
    String name,
    boolean isStored,
    Map<String, Integer> tagsByName,
    List<int[]> reservedRanges,
    @Nullable String release1Layout) {
  /** The descriptor set that the build compiles from each module's schema files. */
  public static final String RESOURCE_NAME = "META-INF/crosscut-schema.binpb";

  /** An unknown field of a stored type is skipped from this tag on, and refused below it. */
  public static final int FIRST_IGNORABLE_TAG = 1000;

  private static final int RELEASE_1_LAYOUT_OPTION = 50000;

  /** A {@code DescriptorProto} or {@code EnumDescriptorProto}, and the name of its file. */
  private record Definition(UnknownFieldSet fields, String fileName) {}

  private static final Map<String, Definition> DEFINITIONS_BY_NAME = loadDefinitions();

  /**
   * Returns the definition in the package of {@code type} or in its nearest parent. Its name is the
   * simple name of {@code type}, which that of the enclosing class may precede.
   */
  public static Schema getSchema(Class<?> type) {
    Class<?> enclosingType = type.getEnclosingClass();
    String prefix = enclosingType == null ? "" : enclosingType.getSimpleName();
    String scope = type.getName();
    while (scope.contains(".")) {
      scope = scope.substring(0, scope.lastIndexOf('.'));
      for (String name : List.of(prefix + type.getSimpleName(), type.getSimpleName())) {
        Definition definition = DEFINITIONS_BY_NAME.get(scope + "." + name);
        if (definition != null) {
          return createSchema(scope + "." + name, definition, type.isEnum());
        }
      }
    }
    throw new LinkageError("no file in src/main/proto defines " + type.getName());
  }

  /** Returns the tag of a component, variant or prefixed constant with {@code javaName}. */
  public int getTag(String javaName) {
    Integer tag = tagsByName.get(normalizeName(javaName));
    if (tag == null) {
      throw new LinkageError("the schema " + name + " in src/main/proto lacks " + javaName);
    }
    return tag;
  }

  /** Returns the tag of {@code constant}, whose name in the schema starts with that of its enum. */
  public int getTag(Enum<?> constant) {
    return getTag(name.substring(name.lastIndexOf('.') + 1) + "_" + constant.name());
  }

  /** Returns whether a reader may skip the field {@code tag}, for which it has no component. */
  boolean isSkippable(int tag) {
    return !isStored
        || tag >= FIRST_IGNORABLE_TAG
        || reservedRanges.stream().anyMatch(range -> range[0] <= tag && tag < range[1]);
  }

  String describeUnknown(String kind, int tag) {
    return "%s has the %s %d of a later release; upgrade this node".formatted(name, kind, tag);
  }

  /** Maps a Java name and its snake_case form to the same string. */
  private static String normalizeName(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }

  /** Reads descriptors by field number, because {@code DescriptorProtos} takes 130 ms to load. */
  private static Map<String, Definition> loadDefinitions() {
    Map<String, Definition> definitions = new HashMap<>();
    try {
      for (URL url : Collections.list(Schema.class.getClassLoader().getResources(RESOURCE_NAME))) {
        try (InputStream input = url.openStream()) {
          UnknownFieldSet files = UnknownFieldSet.parseFrom(input.readAllBytes());
          for (UnknownFieldSet file : listMessages(files, FileDescriptorSet.FILE_FIELD_NUMBER)) {
            addDefinitions(file, FileDescriptorProto.MESSAGE_TYPE_FIELD_NUMBER, definitions);
            addDefinitions(file, FileDescriptorProto.ENUM_TYPE_FIELD_NUMBER, definitions);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return definitions;
  }

  private static void addDefinitions(
      UnknownFieldSet file, int fieldNumber, Map<String, Definition> definitions) {
    String prefix = getString(file, FileDescriptorProto.PACKAGE_FIELD_NUMBER).concat(".");
    for (UnknownFieldSet fields : listMessages(file, fieldNumber)) {
      definitions.putIfAbsent(
          prefix.concat(getName(fields)), new Definition(fields, getName(file)));
    }
  }

  private static Schema createSchema(String name, Definition definition, boolean isEnum) {
    Map<String, Integer> tagsByName = new HashMap<>();
    List<int[]> reservedRanges = new ArrayList<>();
    String release1Layout = null;
    if (isEnum) {
      for (var value : listMessages(definition.fields, EnumDescriptorProto.VALUE_FIELD_NUMBER)) {
        tagsByName.put(
            normalizeName(getName(value)),
            getInt(value, EnumValueDescriptorProto.NUMBER_FIELD_NUMBER));
      }
    } else {
      for (var field : listMessages(definition.fields, DescriptorProto.FIELD_FIELD_NUMBER)) {
        tagsByName.put(
            normalizeName(getName(field)), getInt(field, FieldDescriptorProto.NUMBER_FIELD_NUMBER));
      }
      for (var range :
          listMessages(definition.fields, DescriptorProto.RESERVED_RANGE_FIELD_NUMBER)) {
        reservedRanges.add(
            new int[] {
              getInt(range, ReservedRange.START_FIELD_NUMBER),
              getInt(range, ReservedRange.END_FIELD_NUMBER)
            });
      }
      for (var options : listMessages(definition.fields, DescriptorProto.OPTIONS_FIELD_NUMBER)) {
        if (options.hasField(RELEASE_1_LAYOUT_OPTION)) {
          release1Layout = getString(options, RELEASE_1_LAYOUT_OPTION);
        }
      }
    }
    return new Schema(
        name,
        definition.fileName.endsWith("stored.proto"),
        tagsByName,
        reservedRanges,
        release1Layout);
  }

  private static List<UnknownFieldSet> listMessages(UnknownFieldSet parent, int fieldNumber) {
    List<UnknownFieldSet> messages = new ArrayList<>();
    try {
      for (ByteString bytes : parent.getField(fieldNumber).getLengthDelimitedList()) {
        messages.add(UnknownFieldSet.parseFrom(bytes));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return messages;
  }

  /** Every kind of descriptor has its name in the same field. */
  private static String getName(UnknownFieldSet descriptor) {
    return getString(descriptor, DescriptorProto.NAME_FIELD_NUMBER);
  }

  private static String getString(UnknownFieldSet descriptor, int fieldNumber) {
    return descriptor.getField(fieldNumber).getLengthDelimitedList().getFirst().toStringUtf8();
  }

  private static int getInt(UnknownFieldSet descriptor, int fieldNumber) {
    return descriptor.getField(fieldNumber).getVarintList().getFirst().intValue();
  }
}
