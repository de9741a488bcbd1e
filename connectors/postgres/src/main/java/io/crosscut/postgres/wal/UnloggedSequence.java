package io.crosscut.postgres.wal;

import io.crosscut.platform.codec.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The state of an unlogged sequence, which neither the WAL nor a base backup has.
 *
 * @param path its file, relative to the data directory
 * @param isCalled whether {@code lastValue} has been returned already
 */
public record UnloggedSequence(String path, int pageBytes, long lastValue, boolean isCalled) {
  /** A path comes from the network, and becomes part of a shell script. */
  private static final Pattern LINE_PATTERN =
      Pattern.compile(
          "((?:base|pg_tblspc/\\d+/PG_\\d+_\\d+)/\\d+/\\d+) (1024|2048|4096|8192|16384|32768)"
              + " (-?\\d{1,19}) (true|false)");

  public static String encodeText(List<UnloggedSequence> sequences) {
    return sequences.stream()
        .map(
            each ->
                each.path
                    + " "
                    + each.pageBytes
                    + " "
                    + each.lastValue
                    + " "
                    + each.isCalled
                    + "\n")
        .collect(Collectors.joining());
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
              Boolean.parseBoolean(fields.group(4))));
    }
    return List.copyOf(sequences);
  }

  public String getDatabaseOid() {
    String directory = path.substring(0, path.lastIndexOf('/'));
    return directory.substring(directory.lastIndexOf('/') + 1);
  }
}
