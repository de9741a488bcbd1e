package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.UnloggedSequence;
import io.crosscut.postgres.wal.WalCopier;
import io.crosscut.postgres.wal.WalFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A source's stream as files: an agent's spooled base backup, or a restore in progress. No server
 * can start on it, because the WAL is apart from the data files.
 *
 * <pre>
 * files/      the seeding's base backup, or a later one once it is extracted
 * parts/      the blobs of the later ones
 * wal/LSN     the WAL segment that starts at LSN, up to where it was written
 * file-index  a {@link FileEntry} for each directory and chunk of the seeding's base backup
 * wal-index   the end of each WAL entry in 8 bytes, and its checksum in 4
 * state.json  what {@link #syncState} has made durable
 * </pre>
 *
 * <p>Every write has a fixed file and offset. So after a crash, repeating the writes since the
 * durable state overwrites whatever part of them has survived.
 */
public final class BackupDirectory implements MutationVisitor, Closeable {
  /** In the base backup, it has a subdirectory for each tablespace's OID. */
  public static final String TABLESPACE_DIRECTORY = "crosscut_tablespaces";

  static final int WAL_INDEX_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private static final String STATE_FILE = "state.json";

  private static final int EXTRACTED_PARTS_PER_SYNC = 8;

  /**
   * The values of the keys, the range of the WAL, and the caller's progress.
   *
   * @param base null until a trim has removed the seeding's base backup
   */
  record State(
      @Nullable String server,
      @Nullable String timelines,
      @Nullable String base,
      @Nullable String sequences,
      SortedMap<String, BlobReference> partsByKey,
      int extractedPartCount,
      long fileIndexBytes,
      long fileBytes,
      long walStartLsn,
      long walEndLsn,
      long walEntryCount,
      byte @Nullable [] progress) {}

  private final Disk disk;
  private final Path root;
  private final CachedFile dataFile = new CachedFile();
  private final CachedFile indexFile = new CachedFile();
  private final CachedFile fileIndex = new CachedFile();
  private final Set<Path> unsyncedDirectories = new HashSet<>();
  private final Set<Path> unsyncedFiles = new HashSet<>();
  private final RestoredParts parts;
  private final SortedMap<String, BlobReference> partsByKey = new TreeMap<>();

  /** They stay until the next sync, because a resumed restore can be of an earlier cut. */
  private final List<UUID> obsoleteBlobIds = new ArrayList<>();

  private @Nullable String base;
  private @Nullable String sequences;
  private int extractedPartCount;
  private long fileIndexBytes;
  private long fileBytes;
  private @Nullable String server;
  private @Nullable String timelines;
  private @Nullable ServerDescription description;
  private long walStartLsn;
  private long walEndLsn;
  private long walEntryCount;
  private byte @Nullable [] progress;

  /** Opens {@code root} at its durable state, and creates it if it is absent. */
  public BackupDirectory(Disk disk, Path root) throws IOException {
    this.disk = disk;
    this.root = root;
    parts = new RestoredParts(disk, root.resolve("parts"));
    PrivateFiles.createDirectories(root);
    disk.syncDirectory(root.toAbsolutePath().resolve(".."));
    if (disk.exists(root.resolve(STATE_FILE))) {
      State state = StateFile.readState(root.resolve(STATE_FILE));
      server = state.server;
      timelines = state.timelines;
      base = state.base;
      sequences = state.sequences;
      partsByKey.putAll(state.partsByKey);
      extractedPartCount = state.extractedPartCount;
      fileIndexBytes = state.fileIndexBytes;
      fileBytes = state.fileBytes;
      walStartLsn = state.walStartLsn;
      walEndLsn = state.walEndLsn;
      walEntryCount = state.walEntryCount;
      progress = state.progress;
    } else {
      disk.createDirectories(getFilesDirectory());
      disk.createDirectories(getWalDirectory());
    }
  }

  public Path getFilesDirectory() {
    return root.resolve("files");
  }

  /** Returns the file of the segment that starts at {@code segmentLsn}. */
  public Path getSegmentFile(long segmentLsn) {
    return getWalDirectory().resolve("%016X".formatted(segmentLsn));
  }

  Path getIndexFile() {
    return root.resolve("wal-index");
  }

  Path getFileIndexFile() {
    return root.resolve("file-index");
  }

  State getState() {
    return new State(
        server,
        timelines,
        base,
        sequences,
        partsByKey,
        extractedPartCount,
        fileIndexBytes,
        fileBytes,
        walStartLsn,
        walEndLsn,
        walEntryCount,
        progress);
  }

  public RestoredParts getParts() {
    return parts;
  }

  public long getWalStartLsn() {
    return walStartLsn;
  }

  public long getWalEndLsn() {
    return walEndLsn;
  }

  public ServerDescription getServerDescription() throws IOException {
    if (description == null) {
      description = ServerDescription.decodeJson(requireValue(server));
    }
    return description;
  }

  public TimelineHistory getHistory() throws IOException {
    return TimelineHistory.decodeText(requireValue(timelines));
  }

  public void describeServer(ServerDescription serverDescription, TimelineHistory history) {
    server = serverDescription.encodeJson();
    timelines = history.encodeText();
  }

  public List<UnloggedSequence> listSequences() throws IOException {
    return sequences == null ? List.of() : UnloggedSequence.decodeText(sequences);
  }

  public void setSequences(List<UnloggedSequence> values) {
    sequences = values.isEmpty() ? null : UnloggedSequence.encodeText(values);
  }

  public byte @Nullable [] getProgress() {
    return progress;
  }

  /** Sets what the next {@link #syncState} stores with the writes so far. */
  public void setProgress(byte[] progress) {
    this.progress = progress;
  }

  public void requireFreeBytes(long requiredBytes) throws IOException {
    requireFreeBytes(disk, root, requiredBytes);
  }

  static void requireFreeBytes(Disk disk, Path root, long requiredBytes) throws IOException {
    long freeBytes = disk.getFreeBytes(root);
    if (freeBytes < requiredBytes) {
      throw new IOException(
          "the base backup has %d bytes, but only %d are free in %s; choose a larger spool_directory"
              .formatted(requiredBytes, freeBytes, root));
    }
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    switch (UTF_8.decode(key.duplicate()).toString()) {
      case BackupKeys.SERVER -> {
        server = UTF_8.decode(value.duplicate()).toString();
        description = ServerDescription.decodeJson(server);
      }
      case BackupKeys.TIMELINES -> timelines = UTF_8.decode(value.duplicate()).toString();
      case BackupKeys.BASE -> base = UTF_8.decode(value.duplicate()).toString();
      case BackupKeys.SEQUENCES -> sequences = UTF_8.decode(value.duplicate()).toString();
      default -> writeFileEntry(FileEntry.NO_OFFSET, key, value);
    }
  }

  private void writeFileEntry(long offset, ByteBuffer key, ByteBuffer content) throws IOException {
    Path path = resolvePath(BackupKeys.decodePath(key));
    ByteBuffer suffix = BackupKeys.sliceSuffix(key);
    switch (suffix.remaining()) {
      case 0 -> {
        PrivateFiles.createDirectories(path);
        unsyncedDirectories.add(path);
        unsyncedDirectories.add(path.getParent());
      }
      case Long.BYTES -> dataFile.writeBytes(path, suffix.getLong(), content.duplicate());
      default -> throw createRecordError("an invalid key");
    }
    // The parts of a later base backup have their own hashes.
    if (base == null) {
      ByteBuffer entry = FileEntry.createEntry(offset, key, content).encodeEntry();
      fileIndex.writeBytes(getFileIndexFile(), fileIndexBytes, entry.duplicate());
      fileIndexBytes += entry.remaining();
      fileBytes += content.remaining();
    }
  }

  @Override
  public void append(long lsn, ByteBuffer key, ByteBuffer value) throws IOException {
    if (key.hasRemaining()) {
      writeFileEntry(lsn, key, value);
      return;
    }
    if (walEntryCount == 0) {
      walStartLsn = lsn;
      walEndLsn = lsn;
    }
    if (lsn != walEndLsn
        || lsn % WalCopier.BLOCK_BYTES + value.remaining() > WalCopier.BLOCK_BYTES) {
      throw createRecordError(
          "%d bytes of WAL at %s after WAL that ends at %s"
              .formatted(value.remaining(), Lsn.formatLsn(lsn), Lsn.formatLsn(walEndLsn)));
    }
    WalFormat format = getServerDescription().walFormat();
    dataFile.writeBytes(
        getSegmentFile(format.getSegmentStart(lsn)),
        lsn % format.segmentBytes(),
        value.duplicate());
    walEndLsn += value.remaining();
    indexFile.writeBytes(
        getIndexFile(),
        walEntryCount++ * WAL_INDEX_ENTRY_BYTES,
        ByteBuffer.allocate(WAL_INDEX_ENTRY_BYTES)
            .putLong(walEndLsn)
            .putInt(FileEntry.computeChecksum(lsn, key, value))
            .flip());
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    partsByKey.put(UTF_8.decode(key.duplicate()).toString(), blob);
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    BlobReference part = partsByKey.remove(UTF_8.decode(key.duplicate()).toString());
    if (part != null) {
      obsoleteBlobIds.add(part.id());
    }
  }

  @Override
  public void trim(long startOffset) throws IOException {
    walStartLsn = Math.max(walStartLsn, startOffset);
    // A merged layer omits the entries that it has trimmed.
    walEndLsn = Math.max(walEndLsn, startOffset);
  }

  /** Makes {@link #getFilesDirectory} the cut's base backup. No mutation may follow. */
  public void extractBase() throws IOException {
    if (base == null) {
      return;
    }
    List<UUID> blobIds = BaseChanges.listBlobIds(base);
    if (extractedPartCount == 0) {
      syncState();
    }
    while (extractedPartCount < blobIds.size()) {
      BlobReference part =
          partsByKey.get(BackupKeys.formatPartKey(blobIds.get(extractedPartCount)));
      if (part == null) {
        throw new CorruptDataException(
            "the cut lacks part " + extractedPartCount + " of its base backup");
      }
      parts.extractPart(part, this);
      obsoleteBlobIds.add(part.id());
      extractedPartCount++;
      if (extractedPartCount % EXTRACTED_PARTS_PER_SYNC == 0
          || extractedPartCount == blobIds.size()) {
        syncState();
      }
    }
  }

  /** Makes all writes durable, and then the state that covers them. */
  public void syncState() throws IOException {
    for (Path path : unsyncedFiles) {
      try (DiskFile file = disk.openForWriting(path)) {
        file.sync();
      }
    }
    for (Path directory : unsyncedDirectories) {
      disk.syncDirectory(directory);
    }
    unsyncedFiles.clear();
    unsyncedDirectories.clear();
    StateFile.writeState(disk, root.resolve(STATE_FILE), getState());
    deleteObsoleteFiles();
  }

  private void deleteObsoleteFiles() throws IOException {
    for (UUID blobId : obsoleteBlobIds) {
      parts.deletePart(blobId);
    }
    obsoleteBlobIds.clear();
    if (base == null || extractedPartCount > 0) {
      return;
    }
    dataFile.close();
    for (String name : disk.listNames(getFilesDirectory())) {
      disk.deleteRecursively(getFilesDirectory().resolve(name));
    }
    // A file of the previous base backup must not return after a crash.
    disk.syncDirectory(getFilesDirectory());
    for (String name : disk.listNames(getWalDirectory())) {
      if (Long.parseLong(name, 16) < walStartLsn) {
        disk.delete(getWalDirectory().resolve(name));
      }
    }
  }

  /** Returns a reader of the writes so far. */
  public BackupScanner openScanner() throws IOException {
    return new BackupScanner(disk, this);
  }

  /** Closes the files without syncing them. */
  @Override
  public void close() throws IOException {
    try (ResourceStack files = new ResourceStack()) {
      files.add(dataFile);
      files.add(indexFile);
      files.add(fileIndex);
    }
  }

  private Path getWalDirectory() {
    return root.resolve("wal");
  }

  /** A path comes from the network, so it must not lead out of the directory. */
  Path resolvePath(String path) throws IOException {
    for (String name : path.split("/", -1)) {
      if (name.isEmpty() || name.equals(".") || name.equals("..")) {
        throw createRecordError("the path '" + path + "'");
      }
    }
    try {
      return getFilesDirectory().resolve(path);
    } catch (InvalidPathException e) {
      throw new IOException("cannot create the file '" + path + "'; use a UTF-8 locale", e);
    }
  }

  private String requireValue(@Nullable String value) throws CorruptDataException {
    if (value == null) {
      throw new CorruptDataException(root + " has no base backup");
    }
    return value;
  }

  private static CorruptDataException createRecordError(String content) {
    return new CorruptDataException("a record of a PostgreSQL source has " + content);
  }

  /** Keeps the file of the last write open. */
  private final class CachedFile implements Closeable {
    private @Nullable Path openPath;
    private @Nullable DiskFile file;

    void writeBytes(Path path, long offset, ByteBuffer content) throws IOException {
      if (file == null || !path.equals(openPath)) {
        close();
        file = disk.openForWriting(path);
        openPath = path;
      }
      if (unsyncedFiles.add(path)) {
        unsyncedDirectories.add(path.getParent());
      }
      file.write(content, offset);
    }

    @Override
    public void close() throws IOException {
      DiskFile closed = file;
      file = null;
      if (closed != null) {
        closed.close();
      }
    }
  }
}
