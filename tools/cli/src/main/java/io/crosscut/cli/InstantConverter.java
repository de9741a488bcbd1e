package io.crosscut.cli;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses an RFC 3339 time, also with the space that {@code date --rfc-3339} puts before the hour.
 */
final class InstantConverter implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    try {
      return Instant.parse(text.strip().replace(' ', 'T'));
    } catch (DateTimeParseException e) {
      throw new TypeConversionException(
          "'"
              + text
              + "' is not an RFC 3339 time; write the date, the time and Z or an offset, such as"
              + " 2027-01-07T12:00:00+01:00");
    }
  }
}
