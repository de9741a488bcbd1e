package io.crosscut.postgres.wal;

import io.crosscut.platform.codec.CorruptDataException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The state of an unlogged sequence, which neither the WAL nor a base backup has.
 *
 * @param path its file, relative to the data directory
 * @param isCalled whether {@code lastValue} has been returned already
 * @param fallbackValue the {@code lastValue} of later cuts while the sequence cannot be read
 * @param isEstimated whether {@code lastValue} is such a fallback
 */
public record UnloggedSequence(
    String path,
    int pageBytes,
    long lastValue,
    boolean isCalled,
    long fallbackValue,
    boolean isEstimated) {
  /** A young sequence still fits an integer column after it has skipped this many values. */
  private static final BigInteger MAX_SKIPPED_VALUE_COUNT = BigInteger.ONE.shiftLeft(30);

  /** A path comes from the network, and becomes part of a shell script. */
  private static final Pattern LINE_PATTERN =
      Pattern.compile(
          "((?:base|pg_tblspc/\\d+/PG_\\d+_\\d+)/\\d+/\\d+) (1024|2048|4096|8192|16384|32768)"
              + " (-?\\d{1,19}) (true|false)(?: (-?\\d{1,19})|( estimated))?");

  /** Skips half of the values up to {@code limit}, but at most {@link #MAX_SKIPPED_VALUE_COUNT}. */
  public static long computeFallbackValue(long lastValue, long increment, long limit) {
    BigInteger last = BigInteger.valueOf(lastValue);
    BigInteger step = BigInteger.valueOf(increment);
    BigInteger remainingCount = BigInteger.valueOf(limit).subtract(last).divide(step);
    BigInteger skippedCount =
        remainingCount.shiftRight(1).max(BigInteger.ZERO).min(MAX_SKIPPED_VALUE_COUNT);
    return last.add(skippedCount.multiply(step)).longValueExact();
  }

  /** Returns the state for a cut in which the sequence can have advanced by an unknown count. */
  public UnloggedSequence toEstimate() {
    return new UnloggedSequence(
        path,
        pageBytes,
        fallbackValue,
        /* isCalled= */ true,
        fallbackValue,
        /* isEstimated= */ true);
  }

  public static String encodeText(List<UnloggedSequence> sequences) {
    return sequences.stream().map(UnloggedSequence::encodeLine).collect(Collectors.joining());
  }

  private String encodeLine() {
    String fallback = fallbackValue == lastValue ? "" : " " + fallbackValue;
    return String.join(" ", path, "" + pageBytes, "" + lastValue, "" + isCalled)
        + (isEstimated ? " estimated\n" : fallback + "\n");
  }

  public static List<UnloggedSequence> decodeText(String text) throws CorruptDataException {
    List<UnloggedSequence> sequences = new ArrayList<>();
    for (String line : text.lines().toList()) {
      Matcher fields = LINE_PATTERN.matcher(line);
      if (!fields.matches()) {
        throw new CorruptDataException("the unlogged sequence '" + line + "' is invalid");
      }
      sequences.add(
          new UnloggedSequence(
              fields.group(1),
              Integer.parseInt(fields.group(2)),
              Long.parseLong(fields.group(3)),
              Boolean.parseBoolean(fields.group(4)),
              Long.parseLong(Objects.requireNonNullElse(fields.group(5), fields.group(3))),
              fields.group(6) != null));
    }
    return List.copyOf(sequences);
  }

  public String getDatabaseOid() {
    String directory = path.substring(0, path.lastIndexOf('/'));
    return directory.substring(directory.lastIndexOf('/') + 1);
  }
}
