package io.crosscut.core.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crosscut.core.UsageException;
import io.crosscut.core.codec.RecordComponents;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Reads TOML files into records with snake_case keys. A component is required unless it is {@code
 * Nullable}, a list or a map; an absent list or map is empty. An unknown key is an error. Relative
 * paths start at the file's directory.
 */
public final class TomlFiles {
  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final String BASE_DIRECTORY = "baseDirectory";
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .annotationIntrospector(new RequiredKeyIntrospector())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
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

  /** Returns the content of {@code file}, or throws a {@link UsageException} that names the key. */
  public static <T> T read(Path file, Class<T> type) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new UsageException(
            file + ": the file exceeds " + MAX_FILE_BYTES + " bytes; check the path");
      }
      String text = Files.readString(file);
      return MAPPER
          .readerFor(type)
          .withAttribute(BASE_DIRECTORY, file.toAbsolutePath().getParent())
          .readValue(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
    } catch (NoSuchFileException e) {
      throw new UsageException(file + ": no such file; check the path", e);
    } catch (CharacterCodingException e) {
      throw new UsageException(file + ": the file is not UTF-8 text; save it as UTF-8", e);
    } catch (IOException e) {
      throw new UsageException(
          file + ": cannot read the file (" + e + "); check the path and its permissions", e);
    } catch (JacksonException e) {
      throw new UsageException(file + ": " + describeError(e), e);
    }
  }

  private static String describeError(JacksonException error) {
    String key =
        error.getPath().stream()
            .map(
                step ->
                    step.getPropertyName() == null
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key "
          + key
          + "; the valid keys there are "
          + unknown.getKnownPropertyIds().stream()
              .map(String::valueOf)
              .sorted()
              .collect(Collectors.joining(", "));
    }
    if (error.getCause() instanceof IllegalArgumentException invalid) {
      return (key.isEmpty() ? "" : key + ": ") + invalid.getMessage();
    }
    if (error instanceof MismatchedInputException mismatch) {
      return mismatch.getOriginalMessage().startsWith("Missing required")
          ? "the required key " + key + " is missing; add it"
          : key + " has an invalid value; write " + describeType(mismatch.getTargetType());
    }
    int line = error.getLocation() == null ? -1 : error.getLocation().getLineNr();
    return "invalid TOML"
        + (line > 0 ? " at line " + line : "")
        + ": "
        + error.getOriginalMessage()
        + "; correct the syntax";
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == null) {
      return "a value of the documented type";
    }
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "an array";
    }
    return switch (type.getSimpleName()) {
      case "int", "Integer", "long", "Long" -> "an integer";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String", "Path", "Address" -> "a quoted string";
      case "UUID" -> "a quoted UUID";
      default -> "a table";
    };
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
      if (text.isBlank() || text.startsWith("~")) {
        throw new IllegalArgumentException(
            "'"
                + text
                + "' is not a usable path; write an absolute path, or one relative to this file");
      }
      return ((Path) context.getAttribute(BASE_DIRECTORY)).resolve(text).normalize();
    }
  }
}
