package io.crosscut.archive.pack;

import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack.BlockLocation;
import io.crosscut.archive.pack.Pack.PackBlock;
import io.crosscut.archive.pack.Pack.PackDirectory;
import io.crosscut.archive.pack.Pack.PackTable;
import io.crosscut.archive.pack.Pack.TableEntry;
import io.crosscut.archive.pack.Pack.TableLocation;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads deltas and frames from packs, and authenticates every page. Thread-safe. */
public final class PackReader {
  private record Position(Pack pack, long offset) {}

  private record TableKey(Pack pack, TableLocation location) {}

  /** A delta can have many thousand blobs, so its blocks are indexed when a frame is first read. */
  private record IndexedTable(
      List<TableEntry> entries,
      Map<Integer, Map<FrameSetId, NavigableMap<Integer, BlockLocation>>> blocksByEntry) {
    Map<FrameSetId, NavigableMap<Integer, BlockLocation>> getBlocks(int entryIndex) {
      return blocksByEntry.computeIfAbsent(entryIndex, _ -> indexBlocks(entries.get(entryIndex)));
    }
  }

  /** The caches follow the heap's size, because the archiver shares that of a standby. */
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static final int CACHED_PAGE_COUNT =
      Math.clamp(MAX_HEAP_BYTES / 16 / Pack.PAGE_BYTES, 8, 96);

  /** The tables' stored size. Decoded and indexed, a table of small blobs takes five times that. */
  private static final long CACHED_TABLE_BYTES = MAX_HEAP_BYTES / 48;

  private static final int CACHED_TABLE_COUNT = 96;
  private static final int CACHED_DIRECTORY_COUNT = 64;
  private static final int MAX_PENDING_OBJECTS = 4;

  private final ObjectStore store;
  private final Keyring keyring;
  private final LoadingCache<Position, byte[]> pages = new LoadingCache<>(CACHED_PAGE_COUNT);
  private final LoadingCache<TableKey, IndexedTable> tables =
      new LoadingCache<>(CACHED_TABLE_COUNT, CACHED_TABLE_BYTES, key -> key.location().length());
  private final LoadingCache<Pack, Map<SequenceId, NavigableMap<Long, TableLocation>>> directories =
      new LoadingCache<>(CACHED_DIRECTORY_COUNT);

  private final Map<Pack, Long> damagedIndexesByPack = new ConcurrentHashMap<>();

  public PackReader(ObjectStore store, Keyring keyring) {
    this.store = store;
    this.keyring = keyring;
  }

  /**
   * Returns consecutive deltas from {@code first} up to {@code last}; none if {@code pack} lacks
   * the first.
   */
  public List<Delta> readDeltas(Pack pack, SequenceId sequence, long first, long last)
      throws IOException {
    TableLocation location = findTable(pack, sequence, first);
    return location == null
        ? List.of()
        : readTable(pack, location)
            .entries()
            .subList(
                (int) (first - location.first()),
                (int) (Math.clamp(last, first, location.last()) - location.first() + 1))
            .stream()
            .map(TableEntry::delta)
            .toList();
  }

  /** Returns the first frames that {@code query} names; none if {@code pack} lacks them. */
  public List<Frame> readFrames(Pack pack, ReadFrames query) throws IOException {
    TableLocation location = findTable(pack, query.sequence(), query.epoch());
    if (location == null) {
      return List.of();
    }
    Map.Entry<Integer, BlockLocation> entry =
        readTable(pack, location)
            .getBlocks((int) (query.epoch() - location.first()))
            .getOrDefault(query.set(), Collections.emptyNavigableMap())
            .floorEntry(query.firstIndex());
    if (entry == null || query.firstIndex() >= entry.getKey() + entry.getValue().frameCount()) {
      return List.of();
    }
    BlockLocation block = entry.getValue();
    return BinaryCodec.decode(readBytes(pack, block.offset(), block.length()), PackBlock.class)
        .frames()
        .stream()
        .skip(query.firstIndex() - block.firstIndex())
        .limit(query.count())
        .toList();
  }

  /** Acts like {@link #verifyObject} for all objects of {@code pack}, on {@code executor}. */
  public void verifyPack(Pack pack, Executor executor) throws IOException {
    try (TaskWindow<Long> reads = new TaskWindow<>(executor, MAX_PENDING_OBJECTS)) {
      for (long index = 0; index < pack.countObjects(); index++) {
        long objectIndex = index;
        reads.addTask(() -> verifyObject(pack, objectIndex), _ -> {});
      }
      reads.consumeAllResults();
    }
  }

  /** Returns the first object of each pack that any read has found absent or damaged. */
  public Map<Pack, Long> listDamagedObjects() {
    return Map.copyOf(damagedIndexesByPack);
  }

  /** Acts like {@link #verifyObject}, but returns false for an absent or damaged object. */
  public boolean isObjectIntact(Pack pack, long objectIndex) throws IOException {
    try {
      var _ = verifyObject(pack, objectIndex);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Reads one object from the store, and returns its size if it is authentic. */
  public long verifyObject(Pack pack, long objectIndex) throws IOException {
    byte[] bytes =
        readStoredPages(pack, objectIndex * Pack.PAGES_PER_OBJECT, Pack.PAGES_PER_OBJECT);
    for (int index = 0;
        index < Pack.PAGES_PER_OBJECT
            && objectIndex * Pack.PAGES_PER_OBJECT + index < pack.countPages();
        index++) {
      int offset = Math.min(bytes.length, index * Pack.STORED_PAGE_BYTES);
      var _ =
          decryptPage(
              pack,
              objectIndex * Pack.PAGES_PER_OBJECT + index,
              Arrays.copyOfRange(
                  bytes, offset, Math.min(bytes.length, offset + Pack.STORED_PAGE_BYTES)));
    }
    return bytes.length;
  }

  private @Nullable TableLocation findTable(Pack pack, SequenceId sequence, long number)
      throws IOException {
    Map.Entry<Long, TableLocation> entry =
        directories
            .getValue(pack, () -> loadDirectory(pack))
            .getOrDefault(sequence, Collections.emptyNavigableMap())
            .floorEntry(number);
    return entry == null || entry.getValue().last() < number ? null : entry.getValue();
  }

  private Map<SequenceId, NavigableMap<Long, TableLocation>> loadDirectory(Pack pack)
      throws IOException {
    Map<SequenceId, NavigableMap<Long, TableLocation>> locations = new HashMap<>();
    for (TableLocation table :
        BinaryCodec.decode(
                readBytes(
                    pack,
                    pack.directoryOffset(),
                    Math.toIntExact(pack.byteCount() - pack.directoryOffset())),
                PackDirectory.class)
            .tables()) {
      locations.computeIfAbsent(table.sequence(), _ -> new TreeMap<>()).put(table.first(), table);
    }
    return locations;
  }

  private IndexedTable readTable(Pack pack, TableLocation location) throws IOException {
    return tables.getValue(
        new TableKey(pack, location),
        () -> {
          List<TableEntry> entries =
              BinaryCodec.decode(
                      readBytes(pack, location.offset(), location.length()), PackTable.class)
                  .entries();
          return new IndexedTable(entries, new ConcurrentHashMap<>());
        });
  }

  private static Map<FrameSetId, NavigableMap<Integer, BlockLocation>> indexBlocks(
      TableEntry entry) {
    Map<FrameSetId, NavigableMap<Integer, BlockLocation>> blocksBySet = new HashMap<>();
    for (BlockLocation block : entry.blocks()) {
      blocksBySet.computeIfAbsent(block.set(), _ -> new TreeMap<>()).put(block.firstIndex(), block);
    }
    return blocksBySet;
  }

  private byte[] readBytes(Pack pack, long offset, int length) throws IOException {
    ByteBuffer value = ByteBuffer.allocate(length);
    while (value.hasRemaining()) {
      long pageIndex = (offset + value.position()) / Pack.PAGE_BYTES;
      int pageOffset = (int) ((offset + value.position()) % Pack.PAGE_BYTES);
      byte[] page =
          pages.getValue(
              new Position(pack, pageIndex * Pack.PAGE_BYTES),
              () -> decryptPage(pack, pageIndex, readStoredPages(pack, pageIndex, 1)));
      value.put(page, pageOffset, Math.min(value.remaining(), Pack.PAGE_BYTES - pageOffset));
    }
    return value.array();
  }

  private byte[] decryptPage(Pack pack, long pageIndex, byte[] bytes) throws CorruptDataException {
    try {
      return keyring.decryptContent(bytes, pack.describePage(pageIndex));
    } catch (CorruptDataException e) {
      damagedIndexesByPack.putIfAbsent(pack, pageIndex / Pack.PAGES_PER_OBJECT);
      throw e;
    }
  }

  private byte[] readStoredPages(Pack pack, long firstPageIndex, int pageCount) throws IOException {
    String name = pack.formatObjectName(firstPageIndex / Pack.PAGES_PER_OBJECT);
    try {
      return store.readRange(
          name,
          firstPageIndex % Pack.PAGES_PER_OBJECT * Pack.STORED_PAGE_BYTES,
          pageCount * Pack.STORED_PAGE_BYTES);
    } catch (NoSuchFileException e) {
      damagedIndexesByPack.putIfAbsent(pack, firstPageIndex / Pack.PAGES_PER_OBJECT);
      throw new CorruptDataException("the archive " + store + " lacks the object " + name, e);
    }
  }
}
