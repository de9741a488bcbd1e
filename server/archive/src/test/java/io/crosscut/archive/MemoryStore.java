package io.crosscut.archive;

import io.crosscut.archive.store.ObjectLocker;
import io.crosscut.archive.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store with a capacity, a manual clock and optional Object Lock. */
final class MemoryStore implements ObjectStore, ObjectLocker {
  final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /** The lock dates of the current versions. */
  final Map<String, Instant> lockEnds = new ConcurrentHashMap<>();

  long capacityBytes = Long.MAX_VALUE;
  boolean usesObjectLock;
  Instant time = Instant.parse("2027-01-01T00:00:00Z");

  long countBytes() {
    return objects.values().stream().mapToLong(content -> content.length).sum();
  }

  @Override
  public List<String> listNames(String directory) {
    return objects.keySet().stream().filter(name -> name.startsWith(directory + "/")).toList();
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    byte[] content = objects.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return Arrays.copyOfRange(
        content, (int) offset, (int) Math.min(content.length, offset + maxLength));
  }

  @Override
  public synchronized boolean tryCreateObject(String name, byte[] content) throws IOException {
    if (countBytes() + content.length > capacityBytes) {
      throw new IOException("No space left on device");
    }
    return objects.putIfAbsent(name, content) == null;
  }

  @Override
  public void deleteObject(String name) {
    objects.remove(name);
    lockEnds.remove(name);
  }

  @Override
  public Optional<ObjectLocker> findLocker() {
    return usesObjectLock ? Optional.of(this) : Optional.empty();
  }

  @Override
  public Instant readStoreTime() {
    return time;
  }

  @Override
  public Instant readLockEnd(String name) {
    return lockEnds.getOrDefault(name, Instant.EPOCH);
  }

  @Override
  public void lockObject(String name, Instant endTime) throws IOException {
    if (!objects.containsKey(name)) {
      throw new NoSuchFileException(name);
    }
    lockEnds.merge(name, endTime, (old, added) -> old.isAfter(added) ? old : added);
  }
}
