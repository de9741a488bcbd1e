package io.crosscut.systemtests.fuzz;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Derives malformed inputs from a valid one. */
final class Mutator {
  /** Boundary integers in fixed and variable width, CBOR headers, and TOML syntax. */
  private static final List<byte[]> DICTIONARY =
      Stream.concat(
              Stream.of(
                      ("00 01 20 40 5f 60 7f 80 9f a0 bf c2 f5 f6 f7 ff 00000000 7fffffff 80000000"
                           + " ffffffff 03ffffff 003fffff ffffffff07 ffffffffffffffffff01"
                           + " 7fffffffffffffff 1a7fffffff 1b7fffffffffffffff 3b7fffffffffffffff"
                           + " 5a7ffffff0 7a7ffffff0 9a7ffffff0 ba7ffffff0 f97e00 c4821a7fffffff01"
                           + " d81900 d90100")
                          .split(" ", -1))
                  .map(HexFormat.of()::parseHex),
              Stream.of(
                      "0 -1 9999999 99999999999999999999 nan inf 1e308 \"\" [] [[]] {} ../ \\u0000 1979-05-27 # \n"
                          .split(" ", -1))
                  .map(text -> text.getBytes(US_ASCII)))
          .toList();

  private Mutator() {}

  static byte[] mutateBytes(byte[] original, RandomGenerator random) {
    byte[] bytes = original;
    do {
      bytes = applyEdit(bytes, random);
    } while (random.nextInt(3) == 0);
    return bytes;
  }

  private static byte[] applyEdit(byte[] bytes, RandomGenerator random) {
    byte[] token = DICTIONARY.get(random.nextInt(DICTIONARY.size()));
    if (bytes.length == 0) {
      return token.clone();
    }
    int offset = random.nextInt(bytes.length);
    int sourceOffset = random.nextInt(bytes.length);
    int length = 1 + random.nextInt(1 << random.nextInt(7));
    return switch (random.nextInt(9)) {
      case 0 -> replaceRange(bytes, offset, 1, (byte) (bytes[offset] ^ (1 << random.nextInt(8))));
      case 1 -> replaceRange(bytes, offset, 1, (byte) random.nextInt());
      case 2 -> replaceRange(bytes, offset, token.length, token);
      case 3 -> replaceRange(bytes, offset, 1, token);
      case 4 -> replaceRange(bytes, offset, length - 1, token);
      case 5 -> replaceRange(bytes, offset, length);
      case 6 ->
          replaceRange(
              bytes, offset, 0, Arrays.copyOfRange(bytes, sourceOffset, sourceOffset + length));
      case 7 -> {
        byte[] run = new byte[length * length];
        Arrays.fill(run, bytes[offset]);
        yield replaceRange(bytes, offset, 0, run);
      }
      default -> Arrays.copyOf(bytes, offset);
    };
  }

  private static byte[] replaceRange(byte[] bytes, int offset, int length, byte... replacement) {
    int tailLength = Math.max(0, bytes.length - offset - length);
    byte[] result = new byte[offset + replacement.length + tailLength];
    ByteBuffer.wrap(result)
        .put(bytes, 0, offset)
        .put(replacement)
        .put(bytes, bytes.length - tailLength, tailLength);
    return result;
  }
}
