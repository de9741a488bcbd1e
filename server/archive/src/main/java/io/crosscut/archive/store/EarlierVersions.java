package io.crosscut.archive.store;

import io.crosscut.protocol.config.ArchiveConfig;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;

/** See {@link ObjectStore#openStore(ArchiveConfig, Instant)}. */
record EarlierVersions(S3Store store, Instant time) implements ObjectStore {
  @Override
  public List<String> listNames(String directory) throws IOException {
    return List.copyOf(store.listVersionIds(directory + "/", time).keySet());
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    String versionId = store.listVersionIds(name, time).get(name);
    if (versionId == null) {
      throw new NoSuchFileException(name);
    }
    return store.readVersion(name, versionId, offset, maxLength);
  }

  @Override
  public Instant readLockEnd(String name) throws IOException {
    String versionId = store.listVersionIds(name, time).get(name);
    return versionId == null ? Instant.EPOCH : store.readVersionLockEnd(name, versionId);
  }

  @Override
  public boolean tryCreateObject(String name, byte[] content) throws IOException {
    throw new IOException("cannot write " + name + ", because " + this + " is read-only");
  }

  @Override
  public void deleteObject(String name) throws IOException {
    throw new IOException("cannot delete " + name + ", because " + this + " is read-only");
  }

  @Override
  public void close() {
    store.close();
  }

  @Override
  public String toString() {
    return store + " as of " + time;
  }
}
