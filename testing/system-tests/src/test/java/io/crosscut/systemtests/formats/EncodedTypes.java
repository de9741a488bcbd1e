package io.crosscut.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.tngtech.archunit.core.domain.JavaCall;
import io.crosscut.platform.codec.Schema;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.systemtests.MainClasses;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The types that production code decodes, and their definitions as protobuf-java reads them. */
public final class EncodedTypes {
  /** The types that production code passes to a decoder. */
  public static final List<Class<?>> ROOTS = listRoots();

  /** {@link #ROOTS} and the records, sealed types and enums within them. */
  static final List<Class<?>> ALL = listReachableTypes();

  static final Map<String, GenericDescriptor> DESCRIPTORS_BY_NAME = loadDescriptors();

  private EncodedTypes() {}

  static GenericDescriptor getDescriptor(Class<?> type) {
    return DESCRIPTORS_BY_NAME.get(Schema.getSchema(type).name());
  }

  static Class<?> getType(String schemaName) {
    return ALL.stream()
        .filter(type -> Schema.getSchema(type).name().equals(schemaName))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no decoded Java type has the schema " + schemaName));
  }

  static List<Class<?>> listVariants(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(subtype -> listVariants(subtype).stream())
            .distinct()
            .toList()
        : List.of(type);
  }

  static List<Field> listComponents(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }

  /** Lists {@code root} and the records, sealed types and enums within it. */
  static Set<Class<?>> listTypesWithin(Class<?> root) {
    Set<Class<?>> types = new LinkedHashSet<>();
    addTypes(root, types);
    return types;
  }

  private static List<Class<?>> listRoots() {
    List<Class<?>> types =
        MainClasses.ALL.stream()
            .filter(type -> !type.getPackageName().startsWith("io.crosscut.bench"))
            .flatMap(type -> type.getCodeUnits().stream())
            .filter(
                method -> method.getCallsFromSelf().stream().anyMatch(EncodedTypes::isDecodingCall))
            .flatMap(method -> method.getReferencedClassObjects().stream())
            .<Class<?>>map(reference -> reference.getRawType().reflect())
            .filter(type -> !Throwable.class.isAssignableFrom(type))
            .distinct()
            .sorted(Comparator.comparing(Class::getName))
            .toList();
    assertThat(types).contains(ProtocolMessage.class);
    return types;
  }

  private static boolean isDecodingCall(JavaCall<?> call) {
    return (call.getTargetOwner().getSimpleName() + "." + call.getName())
        .matches(
            "BinaryCodec\\.decode|WireCodec\\.decodeBody|AtomicFiles\\.read.*|MirroredFile\\..*|OptionalValueFile\\.<init>");
  }

  private static List<Class<?>> listReachableTypes() {
    return ROOTS.stream().flatMap(root -> listTypesWithin(root).stream()).distinct().toList();
  }

  private static void addTypes(Type type, Set<Class<?>> types) {
    if (type instanceof ParameterizedType container) {
      Arrays.stream(container.getActualTypeArguments()).forEach(inner -> addTypes(inner, types));
    } else if (type instanceof Class<?> plain
        && plain.getName().startsWith("io.crosscut.")
        && types.add(plain)
        && !plain.isEnum()) {
      if (plain.isSealed()) {
        listVariants(plain).forEach(variant -> addTypes(variant, types));
      }
      listComponents(plain).forEach(field -> addTypes(field.getGenericType(), types));
    }
  }

  private static Map<String, GenericDescriptor> loadDescriptors() {
    Map<String, GenericDescriptor> descriptors = new TreeMap<>();
    try {
      Map<String, FileDescriptorProto> files = readFiles();
      Map<String, FileDescriptor> linkedFiles = new HashMap<>();
      linkedFiles.put(DescriptorProtos.getDescriptor().getName(), DescriptorProtos.getDescriptor());
      for (String name : files.keySet()) {
        FileDescriptor file = linkFile(name, files, linkedFiles);
        file.getMessageTypes().forEach(type -> descriptors.put(type.getFullName(), type));
        file.getEnumTypes().forEach(type -> descriptors.put(type.getFullName(), type));
      }
    } catch (IOException | DescriptorValidationException e) {
      throw new AssertionError(e);
    }
    return descriptors;
  }

  private static Map<String, FileDescriptorProto> readFiles() throws IOException {
    Map<String, FileDescriptorProto> files = new HashMap<>();
    for (URL url :
        Collections.list(Schema.class.getClassLoader().getResources(Schema.RESOURCE_NAME))) {
      try (InputStream input = url.openStream()) {
        for (FileDescriptorProto file : FileDescriptorSet.parseFrom(input).getFileList()) {
          if (!file.getName().startsWith("test_")) {
            assertThat(files.put(file.getName(), file)).as(file.getName()).isNull();
          }
        }
      }
    }
    return files;
  }

  private static FileDescriptor linkFile(
      String name, Map<String, FileDescriptorProto> files, Map<String, FileDescriptor> linkedFiles)
      throws DescriptorValidationException {
    if (!linkedFiles.containsKey(name)) {
      List<FileDescriptor> imports = new ArrayList<>();
      for (String importName : files.get(name).getDependencyList()) {
        imports.add(linkFile(importName, files, linkedFiles));
      }
      linkedFiles.put(
          name, FileDescriptor.buildFrom(files.get(name), imports.toArray(FileDescriptor[]::new)));
    }
    return linkedFiles.get(name);
  }
}
