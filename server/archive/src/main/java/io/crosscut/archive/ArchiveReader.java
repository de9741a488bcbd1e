package io.crosscut.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.ArchiveProvider;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.HistoryReader;
import io.crosscut.admin.TaskScope;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an archive that may be changing. It opens the archive when it is first needed. Thread-safe.
 */
public final class ArchiveReader implements ArchiveProvider.Reader {
  /** The entry in {@code META-INF/services}. */
  public static final class Provider implements ArchiveProvider {
    @Override
    public Reader createReader(ArchiveConfig config) {
      return new ArchiveReader(config);
    }
  }

  private static final long MIN_RELOAD_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ArchiveConfig config;
  private final @Nullable Instant versionTime;
  private @Nullable ObjectStore store;
  private @Nullable ArchiveSnapshot snapshot;
  private long loadedAtNanos;

  public ArchiveReader(ArchiveConfig config) {
    this(config, null);
  }

  /** See {@link ObjectStore#openStore(ArchiveConfig, Instant)} for {@code versionTime}. */
  ArchiveReader(ArchiveConfig config, @Nullable Instant versionTime) {
    this.config = config;
    this.versionTime = versionTime;
  }

  synchronized ArchiveSnapshot getSnapshot() throws IOException {
    if (snapshot == null) {
      snapshot = loadSnapshot();
    }
    return snapshot;
  }

  /** Returns a later snapshot than {@code outdated} if there may be one. */
  private synchronized ArchiveSnapshot renewSnapshot(ArchiveSnapshot outdated) throws IOException {
    if (outdated.equals(snapshot)
        && System.nanoTime() - loadedAtNanos > MIN_RELOAD_INTERVAL_NANOS) {
      snapshot = loadSnapshot();
    }
    return getSnapshot();
  }

  private ArchiveSnapshot loadSnapshot() throws IOException {
    ArchiveKey key = ArchiveKey.readFile(config.keyFile());
    if (store == null) {
      store = ObjectStore.openStore(config, versionTime);
    }
    Keyring keyring = Keyring.readKeyring(store, key);
    ArchiveIndex index =
        new IndexStore(store, keyring)
            .readNewestIndex()
            .orElseThrow(
                () ->
                    new UsageException(
                        "the archive " + config.describeLocation() + " has no cut yet"));
    loadedAtNanos = System.nanoTime();
    return new ArchiveSnapshot(index, new PackReader(store, keyring));
  }

  @Override
  public StoredStart readStart(SequenceId sequence, long epoch) throws IOException {
    return readCurrent(reader -> reader.readStart(sequence, epoch));
  }

  @Override
  public List<StoredLayer> resolveStub(SequenceId stub) throws IOException {
    return readCurrent(reader -> reader.resolveStub(stub));
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return readCurrent(reader -> reader.readDeltas(sequence, first, last));
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return readCurrent(reader -> reader.readFrames(query));
  }

  @Override
  public IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) throws IOException {
    try {
      return new CutTimeIndex(getSnapshot().getIndex()).selectCutsToScan(epochs, limit);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new DataUnavailableException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Every failure of the store is a {@link DataUnavailableException}, which a restore retries. */
  private <T> T readCurrent(TaskScope.IoFunction<HistoryReader, T> read) throws IOException {
    try {
      ArchiveSnapshot current = getSnapshot();
      try {
        return read.apply(current);
      } catch (DataUnavailableException | CorruptDataException _) {
        return read.apply(renewSnapshot(current));
      }
    } catch (DataUnavailableException | InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new DataUnavailableException(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public synchronized void close() {
    if (store != null) {
      store.close();
    }
  }
}
