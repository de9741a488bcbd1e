package io.crosscut.s3.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.s3.bucket.ObjectVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of the marker topic: what a marker adds to its parent. The nodes of a generation form
 * a tree, as commits do in Git. The closed markers lie on one path, and an abandoned proposal is a
 * branch that nothing refers to, so agents need no fencing.
 *
 * @param parent null for the position of a snapshot
 * @param dependencies of the versions and journal entries that this node adds
 */
public record MarkerNode(
    @Nullable Link parent,
    Progress progress,
    List<Entry> entries,
    DependencyToken dependencies,
    int untrackedCount) {
  public static final int MAX_ENTRY_COUNT = 200;

  private static final int FORMAT_VERSION = 2;

  /** Lacks {@code newestVersion}, {@code isJournalReplaced} and {@code baseline}. */
  private static final int FIRST_FORMAT_VERSION = 1;

  /** The offset of a node in the topic, and the hash of its bytes. */
  public record Link(long offset, long hash) {}

  /**
   * A version that joins the cut.
   *
   * @param isSuperseded whether the cut has a newer version of the key, so that it gets no record
   */
  public record Entry(ObjectVersion version, boolean isSuperseded) {}

  /**
   * The last complete listing.
   *
   * @param listedSecond the cut has, or has superseded, every version that is older
   * @param digest of the bucket's state at {@code listedSecond}; 0 before the first listing
   * @param allItemsEpoch see {@link io.crosscut.connector.external.ItemCoverage}; 0 if none
   */
  public record Listing(long listedSecond, long digest, long allItemsEpoch) {}

  /**
   * The state after a node.
   *
   * @param generation a random number for each snapshot
   * @param journalId a hash of the journal's topic id
   * @param journalOffset the cut has all journal entries below it
   * @param maxSecond no version in the cut is newer
   * @param newestVersion the last that the server wrote of those in the cut, and so the first that
   *     an old disk lacks; null while none is known
   * @param isJournalReplaced whether clients can have positions of a journal that no longer exists
   * @param baseline only in the node of a snapshot: the last marker of an earlier generation, whose
   *     versions the bucket must still have
   */
  public record Progress(
      long generation,
      long journalId,
      long journalOffset,
      long maxSecond,
      Listing listing,
      @Nullable ObjectVersion newestVersion,
      boolean isJournalReplaced,
      @Nullable Link baseline) {}

  byte[] encodeNode() {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION).writeByte(progress.isJournalReplaced() ? 1 : 0);
    encodeLink(progress.baseline(), output);
    encodeLink(parent, output);
    output
        .writeLong(progress.generation())
        .writeLong(progress.journalId())
        .writeLong(progress.journalOffset())
        .writeLong(progress.maxSecond())
        .writeLong(progress.listing().listedSecond())
        .writeLong(progress.listing().digest())
        .writeLong(progress.listing().allItemsEpoch())
        .writeByte(progress.newestVersion() == null ? 0 : 1);
    if (progress.newestVersion() != null) {
      encodeVersion(progress.newestVersion(), output);
    }
    output.writeSized(ByteBuffer.wrap(dependencies.encodeBytes())).writeVarLong(untrackedCount);
    for (Entry entry : entries) {
      output.writeByte(entry.isSuperseded() ? 1 : 0);
      encodeVersion(entry.version(), output);
    }
    return Arrays.copyOf(output.getArray(), output.getSize());
  }

  public static MarkerNode decodeNode(byte[] bytes) throws CorruptDataException {
    ByteReader input = new ByteReader(bytes, 0, bytes.length);
    int formatVersion = input.readByte();
    boolean isExtended = formatVersion == FORMAT_VERSION;
    if (formatVersion != FIRST_FORMAT_VERSION && !isExtended) {
      throw new CorruptDataException("a later release has written the marker topic");
    }
    boolean isJournalReplaced = isExtended && input.readByte() != 0;
    Link baseline = isExtended ? decodeLink(input) : null;
    Link parent = decodeLink(input);
    Progress progress =
        new Progress(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            new Listing(input.readLong(), input.readLong(), input.readLong()),
            isExtended && input.readByte() != 0 ? decodeVersion(input) : null,
            isJournalReplaced,
            baseline);
    DependencyToken dependencies = DependencyToken.decodeBytes(input.readBytes(input.readVarInt()));
    int untrackedCount = input.readVarInt();
    List<Entry> entries = new ArrayList<>();
    while (input.hasRemaining()) {
      boolean isSuperseded = input.readByte() != 0;
      entries.add(new Entry(decodeVersion(input), isSuperseded));
    }
    return new MarkerNode(parent, progress, entries, dependencies, untrackedCount);
  }

  private static void encodeLink(@Nullable Link link, ByteWriter output) {
    output.writeLong(link == null ? -1 : link.offset()).writeLong(link == null ? 0 : link.hash());
  }

  private static @Nullable Link decodeLink(ByteReader input) throws CorruptDataException {
    Link link = new Link(input.readLong(), input.readLong());
    return link.offset() < 0 ? null : link;
  }

  public static void encodeVersion(ObjectVersion version, ByteWriter output) {
    output
        .writeSized(UTF_8.encode(version.key()))
        .writeSized(UTF_8.encode(version.versionId()))
        .writeLong(version.modifiedSecond())
        .writeVarLong(version.size())
        .writeByte(version.isDeleteMarker() ? 1 : 0);
  }

  public static ObjectVersion decodeVersion(ByteReader input) throws CorruptDataException {
    return new ObjectVersion(
        UTF_8.decode(input.readSized()).toString(),
        UTF_8.decode(input.readSized()).toString(),
        input.readLong(),
        input.readVarLong(),
        input.readByte() != 0);
  }
}
