package io.crosscut.kafka.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.kafka.cut.CutState.GroupOffset;
import io.crosscut.kafka.cut.CutState.OffsetsLog;
import io.crosscut.kafka.cut.CutState.Partition;
import io.crosscut.kafka.cut.CutState.Topic;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The stored form of a {@link CutState}, which is the first position of a marker. The other
 * positions are empty. docs/reference/kafka.md has the layout.
 */
public final class CutCodec {
  /** A state that does not fit into a position. */
  public static final class OversizedStateException extends IOException {
    private static final long serialVersionUID = 1;

    OversizedStateException(int byteCount) {
      super(
          ("the partitions, settings and group offsets take %d bytes in a marker, and the limit is"
                  + " %d; delete unused consumer groups, or back up fewer topics")
              .formatted(byteCount, Position.MAX_BYTES));
    }
  }

  /** A state with more partitions and group offsets than this is compressed. */
  private static final int MAX_UNCOMPRESSED_ITEM_COUNT = 1024;

  private static final int ZSTD_LEVEL = 1;

  /** Has the layout of version 3. An earlier release would ship or restore it without the parts. */
  private static final byte VERSION_WITH_PARTS = 4;

  private static final byte VERSION_COMPRESSED = 3;
  private static final byte VERSION = 2;
  private static final byte VERSION_WITHOUT_LEADERS = 1;
  private static final Position EMPTY_POSITION = new Position(new byte[0]);

  private CutCodec() {}

  public static Marker encodeMarker(long epoch, CutState state, int streamCount)
      throws IOException {
    return createMarker(epoch, state, new Position(encodeState(state)), streamCount);
  }

  /** Takes the {@code position} that encodes {@code state}. */
  public static Marker createMarker(long epoch, CutState state, Position position, int streamCount)
      throws IOException {
    if (state.partitions().size() > streamCount) {
      throw new IOException(
          ("the topics have %d partitions, but max_partitions is %d in the topology; raise it, and"
                  + " run 'crosscut topology apply'")
              .formatted(state.partitions().size(), streamCount));
    }
    List<Position> positions = new ArrayList<>(Collections.nCopies(streamCount, EMPTY_POSITION));
    positions.set(0, position);
    return new Marker(epoch, List.copyOf(positions));
  }

  public static CutState decodeMarker(Marker marker) throws CorruptDataException {
    return decodeState(marker.positions().getFirst().bytes());
  }

  /** Returns each partition's end offset for a first position, and a dash for another. */
  public static Object describePosition(Position position) {
    if (position.equals(EMPTY_POSITION)) {
      return "-";
    }
    try {
      Map<String, Long> endOffsets = new LinkedHashMap<>();
      for (Partition partition : decodeState(position.bytes()).partitions()) {
        endOffsets.put(partition.id().toString(), partition.prefix().endOffset());
      }
      return endOffsets;
    } catch (CorruptDataException _) {
      return position.toString();
    }
  }

  /** The limit also applies before compression, because it bounds the decoded state's heap. */
  public static byte[] encodeState(CutState state) throws OversizedStateException {
    long itemCount =
        state.partitions().stream().mapToLong(each -> 1 + each.offsetsByGroup().size()).sum();
    boolean hasLeaders =
        !state.partitions().stream().allMatch(each -> each.leaders().equals(LeaderHistory.UNKNOWN));
    byte version =
        itemCount > MAX_UNCOMPRESSED_ITEM_COUNT || state.compactedPrefixes().hasParts()
            ? VERSION_COMPRESSED
            : hasLeaders || hasTrailer(state) ? VERSION : VERSION_WITHOUT_LEADERS;
    byte[] bytes = new Encoder(version).writeState(state);
    requireFittingSize(bytes.length);
    return bytes;
  }

  public static CutState decodeState(byte[] bytes) throws CorruptDataException {
    ByteReader input = new ByteReader(bytes, 0, bytes.length);
    byte version = input.readByte();
    if (version == VERSION_COMPRESSED || version == VERSION_WITH_PARTS) {
      return new Decoder(
              VERSION_COMPRESSED, readColumn(input), readColumn(input), readColumn(input))
          .readState();
    }
    if (version != VERSION && version != VERSION_WITHOUT_LEADERS) {
      throw new CorruptDataException(
          "a Kafka position has version " + version + "; upgrade the connector");
    }
    return new Decoder(version, input, input, input).readState();
  }

  private static boolean hasTrailer(CutState state) {
    return !state.history().equals(TopicHistory.UNKNOWN)
        || !state.compactedPrefixes().equals(CompactedPrefixes.NONE);
  }

  private static void requireFittingSize(int byteCount) throws OversizedStateException {
    if (byteCount > Position.MAX_BYTES) {
      throw new OversizedStateException(byteCount);
    }
  }

  private static void writeColumn(ByteWriter output, ByteWriter column) {
    byte[] bytes = Arrays.copyOf(column.getArray(), column.getSize());
    output.writeVarLong(bytes.length).writeSized(ByteBuffer.wrap(Zstd.compress(bytes, ZSTD_LEVEL)));
  }

  private static ByteReader readColumn(ByteReader input) throws CorruptDataException {
    int length = input.readVarInt();
    ByteReader.checkLength(length, Position.MAX_BYTES);
    try {
      byte[] bytes = Zstd.decompress(input.readBytes(input.readVarInt()), length);
      return new ByteReader(bytes, 0, bytes.length);
    } catch (ZstdException e) {
      throw new CorruptDataException("a Kafka position cannot be decompressed: " + e.getMessage());
    }
  }

  private static void writeLeaders(ByteWriter output, LeaderHistory leaders) {
    output
        .writeVarLong(leaders.brokerId() + 1L)
        .writeVarLong(leaders.epoch() + 1L)
        .writeVarLong(leaders.unprovenOffset())
        .writeVarLong(leaders.unprovenBeforeMs());
  }

  private static void writePrefix(ByteWriter output, LogPrefix prefix) {
    output
        .writeVarLong(prefix.endOffset())
        .writeVarLong(prefix.leaderEpoch() + 1L)
        .writeVarLong(Integer.toUnsignedLong(prefix.checksum()))
        .writeVarLong(prefix.openTransactions().size());
    for (OpenTransaction open : prefix.openTransactions()) {
      output
          .writeVarLong(open.producerId())
          .writeVarLong(open.producerEpoch())
          .writeVarLong(prefix.endOffset() - open.firstOffset())
          .writeByte(open.isCommitted() ? 1 : 0);
    }
  }

  /**
   * Version 3 separates the groups' offsets from the other fields, and stores the offset of a
   * commit relative to the group's previous one. Each column then repeats itself. The earlier
   * versions have one column.
   */
  private static final class Encoder {
    private final byte version;
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter lags;
    private final ByteWriter logOffsets;

    /** Topics share settings, and partitions share topics and groups, so each is stored once. */
    private final Map<String, Text> texts = new HashMap<>();

    Encoder(byte version) {
      this.version = version;
      lags = version == VERSION_COMPRESSED ? new ByteWriter() : output;
      logOffsets = version == VERSION_COMPRESSED ? new ByteWriter() : output;
    }

    byte[] writeState(CutState state) throws OversizedStateException {
      var _ = writeText(state.clusterId());
      output.writeVarLong(state.topics().size());
      state.topics().forEach(this::writeTopic);
      output.writeVarLong(state.partitions().size());
      state.partitions().forEach(this::writePartition);
      output.writeVarLong(state.offsetsLogs().size());
      for (OffsetsLog log : state.offsetsLogs()) {
        writePrefix(output, log.prefix());
        output.writeVarLong(log.prefix().endOffset() - log.appliedOffset());
      }
      // A reader of an earlier release ignores these bytes.
      if (hasTrailer(state)) {
        writeHistory(state.history());
      }
      if (!state.compactedPrefixes().equals(CompactedPrefixes.NONE)) {
        writeCompactedPrefixes(state.compactedPrefixes());
      }
      ByteWriter position =
          new ByteWriter()
              .writeByte(state.compactedPrefixes().hasParts() ? VERSION_WITH_PARTS : version);
      if (version == VERSION_COMPRESSED) {
        requireFittingSize(output.getSize() + lags.getSize() + logOffsets.getSize());
        List.of(output, lags, logOffsets).forEach(column -> writeColumn(position, column));
      } else {
        position.writeBytes(output.asByteBuffer());
      }
      return Arrays.copyOf(position.getArray(), position.getSize());
    }

    private void writeHistory(TopicHistory history) {
      output.writeVarLong(history.metadataOffset()).writeVarLong(history.deletionsByTopic().size());
      history
          .deletionsByTopic()
          .forEach(
              (topic, deletion) -> {
                var _ = writeText(topic);
                output.writeVarLong(deletion.beforeMs()).writeVarLong(deletion.endOffset());
              });
    }

    private void writeCompactedPrefixes(CompactedPrefixes prefixes) {
      output.writeVarLong(prefixes.prefixesByStream().size());
      prefixes.prefixesByStream().forEach(this::writeCompactedPrefix);
      CompactedPrefixes.Next next = prefixes.next();
      output.writeVarLong(next == null ? 0 : 1);
      if (next != null) {
        writeCompactedPrefix(next.streamIndex(), next.prefix());
        output
            .writeVarLong(next.partBytes())
            .writeBytes(ByteBuffer.wrap(next.getLastPart().sha256()));
      }
    }

    private void writeCompactedPrefix(int streamIndex, CompactedPrefixes.Prefix prefix) {
      output
          .writeVarLong(streamIndex)
          .writeLong(prefix.id())
          .writeVarLong(prefix.partCount())
          .writeVarLong(prefix.endOffset());
    }

    private void writeTopic(String name, Topic topic) {
      var _ = writeText(name);
      output
          .writeLong(topic.id().getMostSignificantBits())
          .writeLong(topic.id().getLeastSignificantBits())
          .writeVarLong(topic.replicationFactor())
          .writeVarLong(topic.settings().size());
      topic
          .settings()
          .forEach(
              (key, value) -> {
                var _ = writeText(key);
                var _ = writeText(value);
              });
    }

    private void writePartition(Partition partition) {
      var _ = writeText(partition.id().topic());
      output.writeVarLong(partition.id().index());
      writePrefix(output, partition.prefix());
      output
          .writeVarLong(partition.startOffset())
          .writeVarLong(partition.nextStartOffset() - partition.startOffset())
          .writeVarLong(partition.offsetsByGroup().size());
      partition
          .offsetsByGroup()
          .forEach(
              (name, committed) -> {
                Text group = writeText(name);
                long lag = partition.prefix().endOffset() - committed.offset();
                lags.writeVarLong(version == VERSION_COMPRESSED ? encodeZigZag(lag) : lag);
                var _ = writeText(committed.metadata());
                logOffsets.writeVarLong(
                    version == VERSION_COMPRESSED
                        ? encodeZigZag(committed.logOffset() - group.lastLogOffset)
                        : committed.logOffset());
                group.lastLogOffset = committed.logOffset();
              });
      if (version != VERSION_WITHOUT_LEADERS) {
        writeLeaders(output, partition.leaders());
      }
    }

    private Text writeText(String value) {
      Text text = texts.get(value);
      if (text == null) {
        text = new Text(value, texts.size() + 1);
        texts.put(value, text);
        output.writeVarLong(0).writeSized(UTF_8.encode(value));
      } else {
        output.writeVarLong(text.number);
      }
      return text;
    }

    private static long encodeZigZag(long value) {
      return (value << 1) ^ (value >> 63);
    }
  }

  /** A stored text. For the name of a group, also the offset of its last stored commit. */
  private static final class Text {
    final String value;
    final int number;
    long lastLogOffset;

    Text(String value, int number) {
      this.value = value;
      this.number = number;
    }
  }

  private static final class Decoder {
    private final byte version;
    private final ByteReader input;
    private final ByteReader lags;
    private final ByteReader logOffsets;
    private final List<Text> texts = new ArrayList<>();

    Decoder(byte version, ByteReader input, ByteReader lags, ByteReader logOffsets) {
      this.version = version;
      this.input = input;
      this.lags = lags;
      this.logOffsets = logOffsets;
    }

    CutState readState() throws CorruptDataException {
      String clusterId = readText();
      SortedMap<String, Topic> topics = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        topics.put(readText(), readTopic());
      }
      List<Partition> partitions = new ArrayList<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        partitions.add(readPartition());
      }
      List<OffsetsLog> offsetsLogs = new ArrayList<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        LogPrefix prefix = readPrefix();
        offsetsLogs.add(new OffsetsLog(prefix, prefix.endOffset() - input.readVarLong()));
      }
      TopicHistory history = input.hasRemaining() ? readHistory() : TopicHistory.UNKNOWN;
      CompactedPrefixes prefixes =
          input.hasRemaining() ? readCompactedPrefixes() : CompactedPrefixes.NONE;
      return new CutState(clusterId, topics, partitions, offsetsLogs, history, prefixes);
    }

    private CompactedPrefixes readCompactedPrefixes() throws CorruptDataException {
      SortedMap<Integer, CompactedPrefixes.Prefix> prefixesByStream = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        prefixesByStream.put(input.readVarInt(), readCompactedPrefix());
      }
      return new CompactedPrefixes(
          prefixesByStream,
          input.readVarInt() == 0
              ? null
              : new CompactedPrefixes.Next(
                  input.readVarInt(),
                  readCompactedPrefix(),
                  input.readVarLong(),
                  HexFormat.of().formatHex(input.readBytes(BlobReference.SHA256_BYTES))));
    }

    private CompactedPrefixes.Prefix readCompactedPrefix() throws CorruptDataException {
      return new CompactedPrefixes.Prefix(
          input.readLong(), input.readVarInt(), input.readVarLong());
    }

    private TopicHistory readHistory() throws CorruptDataException {
      long metadataOffset = input.readVarLong();
      SortedMap<String, TopicHistory.Deletion> deletions = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        deletions.put(
            readText(), new TopicHistory.Deletion(input.readVarLong(), input.readVarLong()));
      }
      return new TopicHistory(metadataOffset, deletions);
    }

    private Topic readTopic() throws CorruptDataException {
      UUID id = new UUID(input.readLong(), input.readLong());
      int replicationFactor = input.readVarInt();
      SortedMap<String, String> settings = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        settings.put(readText(), readText());
      }
      return new Topic(id, replicationFactor, settings);
    }

    private Partition readPartition() throws CorruptDataException {
      PartitionId id = new PartitionId(readText(), input.readVarInt());
      LogPrefix prefix = readPrefix();
      long startOffset = input.readVarLong();
      long nextStartOffset = startOffset + input.readVarLong();
      SortedMap<String, GroupOffset> offsetsByGroup = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        Text group = readNumberedText();
        long lag = lags.readVarLong();
        String metadata = readText();
        long logOffset = logOffsets.readVarLong();
        if (version == VERSION_COMPRESSED) {
          lag = decodeZigZag(lag);
          logOffset = group.lastLogOffset + decodeZigZag(logOffset);
          group.lastLogOffset = logOffset;
        }
        offsetsByGroup.put(
            group.value, new GroupOffset(prefix.endOffset() - lag, metadata, logOffset));
      }
      LeaderHistory leaders =
          version == VERSION_WITHOUT_LEADERS
              ? LeaderHistory.UNKNOWN
              : new LeaderHistory(
                  (int) (input.readVarLong() - 1),
                  input.readVarInt() - 1,
                  input.readVarLong(),
                  input.readVarLong());
      return new Partition(id, prefix, startOffset, nextStartOffset, offsetsByGroup, leaders);
    }

    private LogPrefix readPrefix() throws CorruptDataException {
      long endOffset = input.readVarLong();
      int leaderEpoch = input.readVarInt() - 1;
      int checksum = (int) input.readVarLong();
      List<OpenTransaction> transactions = new ArrayList<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        transactions.add(
            new OpenTransaction(
                input.readVarLong(),
                input.readVarInt(),
                endOffset - input.readVarLong(),
                input.readByte() != 0));
      }
      return new LogPrefix(endOffset, leaderEpoch, checksum, transactions);
    }

    private static long decodeZigZag(long value) {
      return (value >>> 1) ^ -(value & 1);
    }

    private String readText() throws CorruptDataException {
      return readNumberedText().value;
    }

    private Text readNumberedText() throws CorruptDataException {
      int index = input.readVarInt();
      if (index == 0) {
        texts.add(new Text(UTF_8.decode(input.readSized()).toString(), texts.size() + 1));
        return texts.getLast();
      }
      if (index > texts.size()) {
        throw new CorruptDataException("a Kafka position refers to the absent text " + index);
      }
      return texts.get(index - 1);
    }
  }
}
