package io.crosscut.kafka.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The stored form of a {@link CutState}, which is the first position of a marker. The other
 * positions are empty. docs/reference/kafka.md has the layout.
 */
public final class CutCodec {
  private static final byte VERSION = 2;
  private static final byte VERSION_WITHOUT_LEADERS = 1;
  private static final Position EMPTY_POSITION = new Position(new byte[0]);

  private CutCodec() {}

  public static Marker encodeMarker(long epoch, CutState state, int streamCount)
      throws IOException {
    if (state.partitions().size() > streamCount) {
      throw new IOException(
          ("the topics have %d partitions, but max_partitions is %d in the topology; raise it, and"
                  + " run 'crosscut topology apply'")
              .formatted(state.partitions().size(), streamCount));
    }
    byte[] bytes = encodeState(state);
    if (bytes.length > Position.MAX_BYTES) {
      throw new IOException(
          ("the partitions, settings and group offsets take %d bytes in a marker, and the limit is"
                  + " %d; delete unused consumer groups, or back up fewer topics")
              .formatted(bytes.length, Position.MAX_BYTES));
    }
    List<Position> positions = new ArrayList<>(Collections.nCopies(streamCount, EMPTY_POSITION));
    positions.set(0, new Position(bytes));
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

  public static byte[] encodeState(CutState state) {
    // The delta of an earlier release's marker must keep the bytes that this has shipped (rule 29).
    boolean hasLeaders =
        !state.partitions().stream().allMatch(each -> each.leaders().equals(LeaderHistory.UNKNOWN));
    ByteWriter output = new ByteWriter().writeByte(hasLeaders ? VERSION : VERSION_WITHOUT_LEADERS);
    // Topics share settings, and partitions share topics and groups, so each text is stored once.
    Map<String, Integer> textIndexes = new HashMap<>();
    Consumer<String> textWriter =
        text -> {
          Integer index = textIndexes.putIfAbsent(text, textIndexes.size() + 1);
          output.writeVarLong(requireNonNullElse(index, 0));
          if (index == null) {
            output.writeSized(UTF_8.encode(text));
          }
        };
    textWriter.accept(state.clusterId());
    output.writeVarLong(state.topics().size());
    state.topics().forEach((name, topic) -> writeTopic(output, textWriter, name, topic));
    output.writeVarLong(state.partitions().size());
    for (Partition partition : state.partitions()) {
      writePartition(output, textWriter, partition);
      if (hasLeaders) {
        writeLeaders(output, partition.leaders());
      }
    }
    output.writeVarLong(state.offsetsLogs().size());
    for (OffsetsLog log : state.offsetsLogs()) {
      writePrefix(output, log.prefix());
      output.writeVarLong(log.prefix().endOffset() - log.appliedOffset());
    }
    return Arrays.copyOf(output.getArray(), output.getSize());
  }

  public static CutState decodeState(byte[] bytes) throws CorruptDataException {
    return new Decoder(bytes).readState();
  }

  private static void writeTopic(
      ByteWriter output, Consumer<String> textWriter, String name, Topic topic) {
    textWriter.accept(name);
    output
        .writeLong(topic.id().getMostSignificantBits())
        .writeLong(topic.id().getLeastSignificantBits())
        .writeVarLong(topic.replicationFactor())
        .writeVarLong(topic.settings().size());
    topic
        .settings()
        .forEach(
            (key, value) -> {
              textWriter.accept(key);
              textWriter.accept(value);
            });
  }

  private static void writePartition(
      ByteWriter output, Consumer<String> textWriter, Partition partition) {
    textWriter.accept(partition.id().topic());
    output.writeVarLong(partition.id().index());
    writePrefix(output, partition.prefix());
    output
        .writeVarLong(partition.startOffset())
        .writeVarLong(partition.nextStartOffset() - partition.startOffset())
        .writeVarLong(partition.offsetsByGroup().size());
    partition
        .offsetsByGroup()
        .forEach(
            (group, committed) -> {
              textWriter.accept(group);
              output.writeVarLong(partition.prefix().endOffset() - committed.offset());
              textWriter.accept(committed.metadata());
              output.writeVarLong(committed.logOffset());
            });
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

  private static final class Decoder {
    private final ByteReader input;
    private final List<String> texts = new ArrayList<>();

    Decoder(byte[] bytes) {
      input = new ByteReader(bytes, 0, bytes.length);
    }

    CutState readState() throws CorruptDataException {
      byte version = input.readByte();
      if (version != VERSION && version != VERSION_WITHOUT_LEADERS) {
        throw new CorruptDataException(
            "a Kafka position has version " + version + "; upgrade the connector");
      }
      String clusterId = readText();
      SortedMap<String, Topic> topics = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        topics.put(readText(), readTopic());
      }
      List<Partition> partitions = new ArrayList<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        partitions.add(readPartition(/* hasLeaders= */ version == VERSION));
      }
      List<OffsetsLog> offsetsLogs = new ArrayList<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        LogPrefix prefix = readPrefix();
        offsetsLogs.add(new OffsetsLog(prefix, prefix.endOffset() - input.readVarLong()));
      }
      return new CutState(clusterId, topics, partitions, offsetsLogs);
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

    private Partition readPartition(boolean hasLeaders) throws CorruptDataException {
      PartitionId id = new PartitionId(readText(), input.readVarInt());
      LogPrefix prefix = readPrefix();
      long startOffset = input.readVarLong();
      long nextStartOffset = startOffset + input.readVarLong();
      SortedMap<String, GroupOffset> offsetsByGroup = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        offsetsByGroup.put(
            readText(),
            new GroupOffset(
                prefix.endOffset() - input.readVarLong(), readText(), input.readVarLong()));
      }
      LeaderHistory leaders =
          !hasLeaders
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

    private String readText() throws CorruptDataException {
      int index = input.readVarInt();
      if (index == 0) {
        texts.add(UTF_8.decode(input.readSized()).toString());
        return texts.getLast();
      }
      if (index > texts.size()) {
        throw new CorruptDataException("a Kafka position refers to the absent text " + index);
      }
      return texts.get(index - 1);
    }
  }
}
