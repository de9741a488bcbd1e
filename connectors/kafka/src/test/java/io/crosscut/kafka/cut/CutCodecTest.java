package io.crosscut.kafka.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CutCodecTest {
  /** Saved cuts have these forms, so every later release must read them. */
  private static final String VERSION_1 =
      "010007636c757374657201000370617900000000000000010000000000000002030100016b000176"
          + "010201ac0203feffffff0f0107040a010a0a0200056168656164ffffffffffffffffff0100000800"
          + "06626568696e64320002c3a905010900000003";

  private static final String VERSION_2 =
      "020007636c757374657201000370617900000000000000010000000000000002030100016b000176"
          + "010201ac0203feffffff0f0107040a010a0a0200056168656164ffffffffffffffffff0100000800"
          + "06626568696e64320002c3a905030ae80204010900000003";

  /** The columns are in zstd frames with one uncompressed block each. */
  private static final String VERSION_3 =
      "035a6328b52ffd205ad102000007636c757374657201000370617900000000000000010000000000"
          + "000002030100016b000176010201ac0203feffffff0f0107040a010a0a0200056168656164000000"
          + "06626568696e640002c3a9030ae80204010900000003020b28b52ffd20021100000164020b28b52f"
          + "fd2002110000100a";

  private static final CutState STATE =
      new CutState(
          "cluster",
          new TreeMap<>(
              Map.of(
                  "pay", new CutState.Topic(new UUID(1, 2), 3, new TreeMap<>(Map.of("k", "v"))))),
          List.of(
              new CutState.Partition(
                  new PartitionId("pay", 1),
                  new LogPrefix(300, 2, -2, List.of(new OpenTransaction(7, 4, 290, true))),
                  10,
                  20,
                  new TreeMap<>(
                      Map.of(
                          "ahead", new CutState.GroupOffset(301, "", 8),
                          "behind", new CutState.GroupOffset(250, "é", 5))),
                  new LeaderHistory(2, 9, 360, 4))),
          List.of(new CutState.OffsetsLog(LogPrefix.createAt(9), 6)));

  @Test
  void storedFormIsUnchanged() throws IOException {
    assertThat(HexFormat.of().formatHex(CutCodec.encodeState(STATE))).isEqualTo(VERSION_2);
    assertThat(CutCodec.decodeState(HexFormat.of().parseHex(VERSION_2))).isEqualTo(STATE);
  }

  @Test
  void formWithoutLeadersIsReadAndEncodedAgainUnchanged() throws IOException {
    CutState state = CutCodec.decodeState(HexFormat.of().parseHex(VERSION_1));

    assertThat(state)
        .usingRecursiveComparison()
        .ignoringFields("partitions.leaders")
        .isEqualTo(STATE);
    assertThat(state.partitions().getFirst().leaders()).isEqualTo(LeaderHistory.UNKNOWN);
    assertThat(HexFormat.of().formatHex(CutCodec.encodeState(state))).isEqualTo(VERSION_1);
  }

  /** An earlier release stops reading before the trailer. */
  @Test
  void trailerFollowsTheUnchangedFields() throws IOException {
    CutState state =
        STATE
            .withHistory(
                new TopicHistory(5, new TreeMap<>(Map.of("pay", new TopicHistory.Deletion(6, 7)))))
            .withCompactedPrefixes(
                new CompactedPrefixes(
                    new TreeMap<>(Map.of(0, new CompactedPrefixes.Prefix(0, 0, 8))), null));
    String form = VERSION_2 + "0501020607" + "01" + "00" + "0000000000000000" + "0008" + "00";

    assertThat(HexFormat.of().formatHex(CutCodec.encodeState(state))).isEqualTo(form);
    assertThat(CutCodec.decodeState(HexFormat.of().parseHex(form))).isEqualTo(state);
  }

  @Test
  void stateWithPartsHasAVersionThatEarlierReleasesRefuse() throws IOException {
    CutState state =
        STATE.withCompactedPrefixes(
            new CompactedPrefixes(
                new TreeMap<>(Map.of(0, new CompactedPrefixes.Prefix(-3, 2, 100))),
                new CompactedPrefixes.Next(
                    0, new CompactedPrefixes.Prefix(-4, 1, 200), 1 << 18, "ab".repeat(32))));

    byte[] bytes = CutCodec.encodeState(state);

    assertThat(bytes).startsWith(4);
    assertThat(CutCodec.decodeState(bytes)).isEqualTo(state);
  }

  @Test
  void compressedFormIsRead() throws IOException {
    assertThat(CutCodec.decodeState(HexFormat.of().parseHex(VERSION_3))).isEqualTo(STATE);
  }

  @Test
  void stateOf4096PartitionsAnd1000GroupsFitsIntoAMarker() throws IOException {
    CutState state = createLargeState(1000);

    Marker marker = CutCodec.encodeMarker(1, state, 4096);

    assertThat(CutCodec.decodeMarker(marker)).isEqualTo(state);
    assertThat(marker.countPositionBytes()).isLessThan(250_000);
  }

  /** Its compressed form would fit, but several decoded copies would exhaust an agent's heap. */
  @Test
  void limitAppliesBeforeCompression() {
    assertThatThrownBy(() -> CutCodec.encodeState(createLargeState(3000)))
        .hasMessageContaining("delete unused consumer groups");
  }

  @Test
  @KnownBug(ids = "KB1029", failure = "delete unused consumer groups")
  void stateOf3000GroupsFitsIntoAMarker() {
    assertThatCode(() -> CutCodec.encodeState(createLargeState(3000))).doesNotThrowAnyException();
  }

  @Test
  void everyTruncationIsReported() {
    List.of(VERSION_2, VERSION_3)
        .forEach(form -> assertTruncationsAreReported(HexFormat.of().parseHex(form)));
  }

  /** Each group consumes one of 64 topics with 64 partitions, and lags by up to 5,000 records. */
  private static CutState createLargeState(int groupCount) {
    SplittableRandom random = new SplittableRandom(1);
    long[] logOffsets = random.longs(groupCount, 0, 1L << 32).toArray();
    SortedMap<String, CutState.Topic> topics = new TreeMap<>();
    List<CutState.Partition> partitions = new ArrayList<>();
    for (int index = 0; index < 4096; index++) {
      PartitionId id = new PartitionId("topic-" + index / 64, index % 64);
      topics.put(id.topic(), STATE.topics().get("pay"));
      long endOffset = random.nextLong(5000, 1L << 32);
      SortedMap<String, CutState.GroupOffset> offsets = new TreeMap<>();
      for (int group = index / 64; group < groupCount; group += 64) {
        offsets.put(
            "group-" + group,
            new CutState.GroupOffset(
                endOffset - random.nextInt(-10, 5000), "", logOffsets[group] + index * 37 % 64));
      }
      partitions.add(
          new CutState.Partition(
              id,
              new LogPrefix(endOffset, 3, random.nextInt(), List.of()),
              endOffset / 2,
              endOffset / 2,
              offsets,
              new LeaderHistory(index % 3, 3, 0, 0)));
    }
    return new CutState("cluster", topics, partitions, STATE.offsetsLogs());
  }

  private static void assertTruncationsAreReported(byte[] bytes) {
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> CutCodec.decodeState(truncated))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void firstPositionDescribesEveryPartition() throws IOException {
    assertThat(CutCodec.encodeMarker(1, STATE, 2).positions())
        .extracting(CutCodec::describePosition)
        .containsExactly(Map.of("pay-1", 300L), "-");
  }
}
