package io.crosscut.kafka.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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

  @Test
  void everyTruncationIsReported() {
    byte[] bytes = CutCodec.encodeState(STATE);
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
