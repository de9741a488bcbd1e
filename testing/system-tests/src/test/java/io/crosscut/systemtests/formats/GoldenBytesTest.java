package io.crosscut.systemtests.formats;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.DynamicMessage;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.Schema;
import io.crosscut.systemtests.fuzz.RecordGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Pins every message and stored type. Each schema file has one golden file. A line has a schema
 * name, {@code TAG:NAME:TYPE} for each member, and the bytes of a value. {@code
 * scripts/pin-formats} adds a line when a type has gained a member, and the earlier lines remain,
 * as the data and the peers of earlier releases do.
 */
class GoldenBytesTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/golden-bytes");
  private static final int SAMPLE_COUNT = 200;

  private record GoldenLine(String schemaName, List<String> members, byte[] bytes) {
    static GoldenLine parseLine(String line) {
      List<String> words = List.of(line.split(" ", -1));
      return new GoldenLine(
          words.getFirst(),
          words.subList(1, words.size() - 1),
          HexFormat.of().parseHex(words.getLast().substring("0x".length())));
    }

    Path getFile() {
      String schemaFile =
          EncodedTypes.getDescriptor(EncodedTypes.getType(schemaName)).getFile().getName();
      return DIRECTORY.resolve(schemaFile.replace(".proto", ".txt"));
    }

    String formatLine() {
      List<String> words = new ArrayList<>(members);
      words.addFirst(schemaName);
      words.addLast("0x" + HexFormat.of().formatHex(bytes));
      return String.join(" ", words);
    }
  }

  @Test
  void keepsEveryPinnedTagAndValue() throws IOException {
    for (String line : readLines()) {
      checkLine(line);
    }
  }

  @Test
  void pinsEveryMember() throws IOException {
    List<GoldenLine> lines = readLines().stream().map(GoldenLine::parseLine).toList();
    List<Class<?>> unpinnedTypes =
        EncodedTypes.ALL.stream()
            .filter(type -> lines.stream().noneMatch(line -> coversType(line, type)))
            .toList();
    if (Boolean.getBoolean("golden.append")) {
      Map<Path, List<String>> linesByFile =
          Stream.concat(lines.stream(), unpinnedTypes.stream().map(GoldenBytesTest::createLine))
              .sorted(Comparator.comparing(GoldenLine::schemaName))
              .collect(groupingBy(GoldenLine::getFile, mapping(GoldenLine::formatLine, toList())));
      for (Map.Entry<Path, List<String>> file : linesByFile.entrySet()) {
        Files.write(file.getKey(), file.getValue());
      }
    } else {
      assertThat(unpinnedTypes).as("types with new members; run scripts/pin-formats").isEmpty();
    }
  }

  @Test
  void failsForAChangedSchema() throws IOException {
    String prefix = "io.crosscut.protocol.TopologyVersion ";
    checkLine(prefix + "1:timeline:int32 2:epoch:int64 0x08011002");
    checkLine(prefix + "1:timeline:int32 0x0801");
    for (String changedLine :
        List.of(
            prefix + "2:timeline:int32 1:epoch:int64 0x08011002",
            prefix + "1:timeline:int32 2:former_field:int64 0x08011002",
            prefix + "1:timeline:int32 2:epoch:int32 0x08011002",
            prefix + "1:timeline:int32 2:epoch:int64 999:unreserved:int64 0x08011002",
            "io.crosscut.protocol.Compression 2:COMPRESSION_NONE 0x",
            // As if a record had gained a component that is a record and is not nullable.
            "io.crosscut.protocol.MarkerEntry 1:generation:int64 0x0801")) {
      assertThatThrownBy(() -> checkLine(changedLine))
          .as(changedLine)
          .isInstanceOf(AssertionError.class);
    }
  }

  private static List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      for (Path file : files.sorted().toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static void checkLine(String text) throws IOException {
    GoldenLine line = GoldenLine.parseLine(text);
    Class<?> type = EncodedTypes.getType(line.schemaName);
    GenericDescriptor descriptor = EncodedTypes.getDescriptor(type);
    assertThat(line.members)
        .as(
            "the pinned members of %s. Never change or reuse a tag; reserve that of a removed"
                + " field. After a rename, change only the name in %s",
            line.schemaName, line.getFile())
        .allMatch(member -> listMembers(descriptor).contains(member) || isRemoved(type, member));
    if (descriptor instanceof Descriptor message) {
      assertContainsFields(
          SchemaTest.parseKnownFields(message, encodeAgain(line.bytes, type)),
          SchemaTest.parseKnownFields(message, line.bytes),
          line.schemaName);
    }
  }

  /** A stored variant or constant cannot be removed, because a disk may still have it. */
  private static boolean isRemoved(Class<?> type, String member) {
    int tag = Integer.parseInt(member.substring(0, member.indexOf(':')));
    if (Schema.getSchema(type).isStored() && (type.isEnum() || type.isSealed())) {
      return false;
    }
    return EncodedTypes.getDescriptor(type) instanceof Descriptor message
        ? message.isReservedNumber(tag)
        : ((EnumDescriptor) EncodedTypes.getDescriptor(type)).isReservedNumber(tag);
  }

  private static <T> byte[] encodeAgain(byte[] bytes, Class<T> type) {
    try {
      return BinaryCodec.encode(BinaryCodec.decode(bytes, type), type);
    } catch (IOException e) {
      throw new AssertionError(
          "an earlier " + type.getName() + " is refused; a new record or enum must be @Nullable",
          e);
    }
  }

  /** A constructor may fill in a field that the earlier value lacked. */
  private static void assertContainsFields(Object actual, Object expected, String path) {
    if (expected instanceof DynamicMessage message) {
      message
          .getAllFields()
          .forEach(
              (field, value) ->
                  assertContainsFields(
                      ((DynamicMessage) actual).getField(field),
                      value,
                      path + "." + field.getName()));
    } else if (expected instanceof List<?> elements) {
      assertThat((List<?>) actual).as(path).hasSameSizeAs(elements);
      for (int index = 0; index < elements.size(); index++) {
        assertContainsFields(((List<?>) actual).get(index), elements.get(index), path);
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  private static boolean coversType(GoldenLine line, Class<?> type) {
    GenericDescriptor descriptor = EncodedTypes.getDescriptor(type);
    return line.schemaName.equals(descriptor.getFullName())
        && line.members.containsAll(listMembers(descriptor));
  }

  private static List<String> listMembers(GenericDescriptor descriptor) {
    return descriptor instanceof Descriptor message
        ? message.getFields().stream()
            .map(
                field ->
                    field.getNumber()
                        + ":"
                        + field.getName()
                        + ":"
                        + SchemaTest.describeField(field))
            .toList()
        : ((EnumDescriptor) descriptor)
            .getValues().stream().map(value -> value.getNumber() + ":" + value.getName()).toList();
  }

  /** Takes the shortest of the samples that have the most fields. */
  private static <T> GoldenLine createLine(Class<T> type) {
    GenericDescriptor descriptor = EncodedTypes.getDescriptor(type);
    byte[] bytes = new byte[0];
    if (descriptor instanceof Descriptor message) {
      RecordGenerator generator = new RecordGenerator(new SplittableRandom(1));
      bytes =
          Stream.generate(() -> BinaryCodec.encode(generator.createValue(type), type))
              .limit(SAMPLE_COUNT)
              .min(
                  Comparator.<byte[]>comparingInt(sample -> -countFields(message, sample))
                      .thenComparingInt(sample -> sample.length))
              .orElseThrow();
    }
    return new GoldenLine(descriptor.getFullName(), listMembers(descriptor), bytes);
  }

  private static int countFields(Descriptor descriptor, byte[] bytes) {
    try {
      return DynamicMessage.parseFrom(descriptor, bytes).getAllFields().size();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
