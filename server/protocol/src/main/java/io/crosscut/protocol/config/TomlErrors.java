package io.crosscut.protocol.config;

import io.crosscut.platform.InvalidKeyException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.PropertyBindingException;

/** Describes the errors in one TOML text, each with its line, key, cause and remedy. */
final class TomlErrors {
  private record SyntaxHint(String linePattern, String remedy) {}

  private static final int MAX_QUOTED_LENGTH = 100;
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}&&[^ \\t]]");

  /** The first entry whose pattern occurs in a line with a syntax error applies. */
  private static final List<SyntaxHint> SYNTAX_HINTS =
      List.of(
          new SyntaxHint("^[^#]*[\\u2018-\\u201F]", "replace the typographic quotes with \""),
          new SyntaxHint("^```", "remove the Markdown code fence"),
          new SyntaxHint("^(//|;)", "start a comment with #"),
          new SyntaxHint("^[\\w.-]++\\s*+[^=\\s]", "write key = value"),
          new SyntaxHint(
              Stream.of(DurationKey.values())
                  .map(duration -> duration.key)
                  .collect(Collectors.joining("|", "^(", ")\\s*+=\\s*+\\d")),
              "put the duration in quotes, such as \"35d\""),
          new SyntaxHint(
              "=\\s*+\\d[\\d._]*+ ?[A-Za-z%/]++\\s*+($|[,}#])",
              "write the number without a unit, converted to the unit in the key's name"),
          new SyntaxHint("=\\s*+\\d++[, ]\\d", "write numbers like 1_000_000 or 0.5"),
          new SyntaxHint("=\\s*+(True|TRUE|False|FALSE|yes|no|on|off)\\b", "write true or false"),
          new SyntaxHint(
              "=\\s*+(?!true|false)([A-Za-z/~]|\\d[\\w.]*+[:-])", "put the value in quotes"),
          new SyntaxHint("=\\s*+($|#)", "add a value, or remove the key"),
          new SyntaxHint("\\\\", "write / in a path, and \\\\ for a backslash"));

  private final List<String> lines;
  private final KeyLineIndex keyLines;

  TomlErrors(String text) {
    lines = text.lines().toList();
    keyLines = new KeyLineIndex(lines);
  }

  String describeError(InvalidKeyException error) {
    return formatLocation(error.getKey()) + error.getMessage();
  }

  /** Describes the failure to read the text into the record {@code rootType}. */
  String describeError(JacksonException error, Class<?> rootType) {
    String key =
        error.getPath().stream()
            .map(
                step ->
                    step.getPropertyName() == null
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    if (key.isEmpty()) {
      return describeSyntaxError(error);
    }
    return formatLocation(key)
        + (error instanceof PropertyBindingException unknown
            ? "unknown key " + key + "; " + suggestKey(unknown, rootType)
            : describeValueError(key, error));
  }

  private String formatLocation(String key) {
    return keyLines.findLineNumber(key).map(number -> "line " + number + ": ").orElse("");
  }

  private static String suggestKey(PropertyBindingException error, Class<?> rootType) {
    String name = error.getPropertyName();
    // Only the cluster's configuration has durations with units.
    Function<String, Optional<DurationKey>> findDuration =
        key -> DurationKey.findByName(key).filter(_ -> rootType == ClusterConfig.class);
    String numericKey = findDuration.apply(name).map(duration -> duration.numericKey).orElse(name);
    // A key that is appended to the file belongs to the last table.
    if (error.getPath().size() > 1 && TomlFiles.hasKey(rootType, numericKey)) {
      return name + " is a top-level key, so move it above the first table";
    }
    boolean acceptsSourceTables =
        (rootType == ClusterConfig.class || rootType == DestinationFile.class)
            && error.getPath().size() == 1;
    List<String> validKeys =
        Stream.concat(
                // ClusterConfig.sources is a component, but no key.
                error.getKnownPropertyIds().stream()
                    .map(String::valueOf)
                    .filter(key -> !(acceptsSourceTables && key.equals("sources"))),
                acceptsSourceTables ? SourceTables.listTableNames().stream() : Stream.empty())
            .map(key -> findDuration.apply(key).map(duration -> duration.key).orElse(key))
            .sorted()
            .toList();
    return KeySuggestions.findNearestKey(name, validKeys)
            .map(key -> "did you mean " + key + "? The")
            .orElse("the")
        + " valid keys there are "
        + String.join(", ", validKeys)
        + (acceptsSourceTables
            ? "; the table of another connector needs its jar (docs/reference/connectors.md)"
            : "");
  }

  private String describeValueError(String key, JacksonException error) {
    if (error.getCause() instanceof IllegalArgumentException invalid) {
      return key + ": " + invalid.getMessage();
    }
    if (error instanceof InputCoercionException) {
      return key + " is out of range; write a smaller number";
    }
    if (error.getOriginalMessage().startsWith("Missing required")) {
      // Jackson reports a missing key before the unknown key that is its misspelling.
      int nameIndex = key.lastIndexOf('.') + 1;
      return "the required key "
          + key
          + " is missing; add it"
          + KeySuggestions.findNearestKey(
                  key.substring(nameIndex), keyLines.listNames(key.substring(0, nameIndex)))
              .map(", or rename %s if that is meant"::formatted)
              .orElse("");
    }
    Class<?> type =
        error instanceof MismatchedInputException mismatch ? mismatch.getTargetType() : null;
    return key + " has an invalid value; write " + describeType(key, type);
  }

  private String describeType(String key, @Nullable Class<?> type) {
    if (type == null) {
      return "a value of the documented type";
    }
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    }
    Optional<String> table = keyLines.findLineNumber(key).flatMap(this::findTableName);
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return table.map("[[%s]] with double brackets"::formatted).orElse("an array");
    }
    return switch (type.getSimpleName()) {
      case "int", "Integer", "long", "Long" -> "an integer without a unit";
      case "double", "Double" -> "a number without a unit";
      case "boolean", "Boolean" -> "true or false";
      case "String", "Path", "Address" -> "a quoted string";
      case "UUID" -> "a quoted UUID";
      default -> table.map("[%s] with single brackets"::formatted).orElse("a table");
    };
  }

  private String describeSyntaxError(JacksonException error) {
    String cause = error.getOriginalMessage();
    // The parser reports a duplicate at the following statement, and without the key.
    Optional<KeyLineIndex.Duplicate> duplicate = keyLines.findDuplicate();
    if (cause.startsWith("Duplicate key") && duplicate.isPresent()) {
      return "line %s: %s is already set in line %s; remove one of the two, or add the missing table header"
          .formatted(
              duplicate.get().lineNumber(),
              duplicate.get().key(),
              duplicate.get().firstLineNumber());
    }
    int lineNumber =
        error.getLocation() == null ? 0 : Math.min(error.getLocation().getLineNr(), lines.size());
    if (lineNumber < 1) {
      return "invalid TOML (" + cause + "); correct the syntax";
    }
    String line = lines.get(lineNumber - 1);
    Matcher invisible = INVISIBLE_CHARACTER.matcher(line);
    if (invisible.find()) {
      int codePoint = line.codePointAt(invisible.start());
      return "line %s: column %s has the invisible character U+%04X (%s); remove it, and save the file as UTF-8"
          .formatted(lineNumber, invisible.start() + 1, codePoint, Character.getName(codePoint));
    }
    String excerpt =
        line.length() > MAX_QUOTED_LENGTH ? line.substring(0, MAX_QUOTED_LENGTH) + "..." : line;
    return "line %s: invalid TOML in '%s'; %s"
        .formatted(lineNumber, excerpt.strip(), suggestSyntax(lineNumber, cause));
  }

  private String suggestSyntax(int lineNumber, String cause) {
    Optional<String> table = findTableName(lineNumber);
    if (table.isPresent()
        && (cause.startsWith("Table redefined") || cause.startsWith("Path into existing"))) {
      return "write [[%1$s]] above each table of a list, or [%1$s] only once"
          .formatted(table.get());
    }
    String line = lines.get(lineNumber - 1).strip();
    return SYNTAX_HINTS.stream()
        .filter(entry -> Pattern.compile(entry.linePattern()).matcher(line).find())
        .map(SyntaxHint::remedy)
        .findFirst()
        .orElse("check the quotes, commas and brackets up to this line (" + cause + ")");
  }

  private Optional<String> findTableName(int lineNumber) {
    Matcher header = KeyLineIndex.TABLE_HEADER.matcher(lines.get(lineNumber - 1));
    return header.matches() ? Optional.of(header.group(2)) : Optional.empty();
  }
}
