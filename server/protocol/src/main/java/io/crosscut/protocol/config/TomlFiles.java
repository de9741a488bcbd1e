package io.crosscut.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.RecordComponents;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Reads TOML files into records with snake_case keys. A component is required unless it is {@code
 * Nullable}, a list or a map; an absent list or map is empty. An unknown key is an error. Relative
 * paths start at the file's directory.
 */
public final class TomlFiles {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final String BASE_DIRECTORY = "baseDirectory";
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Pattern UNUSABLE_PATH = Pattern.compile("^$|^[~$\\h]|\\h$|^[A-Za-z]:\\\\");

  static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .annotationIntrospector(new RequiredKeyIntrospector())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_IGNORED_PROPERTIES)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfigDefaults(
              coercion -> coercion.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .withConfigOverride(
              List.class,
              override -> override.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .withConfigOverride(
              Map.class,
              override -> override.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .addModule(
              new SimpleModule()
                  .addDeserializer(Path.class, new PathDeserializer())
                  .addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private TomlFiles() {}

  /**
   * Returns the content of {@code file}, or throws a {@link UsageException} that names the line and
   * the key.
   *
   * @param validator throws {@link InvalidKeyException} to refuse the content
   */
  public static <T> T read(Path file, Class<T> type, Consumer<T> validator) {
    return parseFile(
        file,
        type,
        (tree, reader) -> {
          T content = reader.readValue(tree);
          validator.accept(content);
          return content;
        });
  }

  /** Lets {@code parser} convert the file's tree, with a reader for {@code type}. */
  static <T> T parseFile(Path file, Class<?> type, BiFunction<ObjectNode, ObjectReader, T> parser) {
    return parseText(readText(file), file, type, parser);
  }

  /** Acts like {@link #parseFile} if {@code file} had the content {@code text}. */
  static <T> T parseText(
      String text, Path file, Class<?> type, BiFunction<ObjectNode, ObjectReader, T> parser) {
    try {
      return parser.apply(
          MAPPER.readTree(text).asObject(),
          MAPPER.readerFor(type).withAttribute(BASE_DIRECTORY, file.toAbsolutePath().getParent()));
    } catch (JacksonException e) {
      throw new UsageException(file + ": " + new TomlErrors(text).describeError(e, type), e);
    } catch (InvalidKeyException e) {
      throw new UsageException(file + ": " + new TomlErrors(text).describeError(e), e);
    } catch (UsageException e) {
      throw new UsageException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the record {@code type} has a component for the snake_case {@code key}. */
  static boolean hasKey(Class<?> type, String key) {
    return Stream.of(type.getRecordComponents())
        .anyMatch(component -> component.getName().equalsIgnoreCase(key.replace("_", "")));
  }

  private static String readText(Path file) {
    if (Files.isDirectory(file)) {
      throw new UsageException(file + ": this is a directory; name the .toml file itself");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new UsageException(
            file + ": the file exceeds " + MAX_FILE_BYTES + " bytes; check the path");
      }
      String text =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replaceAll("\r\n?", "\n");
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (NoSuchFileException e) {
      throw new UsageException(file + ": no such file; check the path", e);
    } catch (CharacterCodingException e) {
      throw new UsageException(file + ": the file is not UTF-8 text; save it as UTF-8", e);
    } catch (IOException e) {
      throw new UsageException(
          file + ": cannot read the file (" + e + "); check the path and its permissions", e);
    }
  }

  private static final class RequiredKeyIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return RecordComponents.findNonNullComponent(member)
          .filter(
              component -> component.getType() != List.class && component.getType() != Map.class)
          .isPresent();
    }
  }

  private static final class PathDeserializer extends ValueDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) {
      String text = context.readValue(parser, String.class);
      if (UNUSABLE_PATH.matcher(text).find()) {
        throw new IllegalArgumentException(
            "'"
                + text
                + "' is not a usable path; write an absolute path or one relative to this file,"
                + " without '~', variables, drive letters or surrounding spaces");
      }
      return ((Path) context.getAttribute(BASE_DIRECTORY)).resolve(text).normalize();
    }
  }
}
