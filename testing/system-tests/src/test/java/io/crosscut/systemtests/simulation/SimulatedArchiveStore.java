package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.archive.store.ObjectStore;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/** An archive in memory. Its own methods are exact and immediate; those of a client are not. */
final class SimulatedArchiveStore implements ObjectStore {
  /** Few of the requests write a pack. */
  private static final int WRITE_DAMAGE_FACTOR = 5;

  /** They differ, because no reader can detect a read error that undoes a write error. */
  private static final byte READ_ERROR_MASK = 1;

  private static final byte WRITE_ERROR_MASK = 2;

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  double faultProbability;
  boolean isDown;
  long changeCount;
  long deletedPackObjectCount;

  private final Simulation simulation;

  SimulatedArchiveStore(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public List<String> listNames(String directory) {
    return List.copyOf(
        objects.subMap(directory + "/", directory + "/" + Character.MAX_VALUE).keySet());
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
  public boolean tryCreateObject(String name, byte[] content) {
    changeCount += name.startsWith("index/") && !name.endsWith(".copy") ? 1 : 0;
    return objects.putIfAbsent(name, content) == null;
  }

  @Override
  public void deleteObject(String name) {
    if (objects.remove(name) != null && name.startsWith("packs/")) {
      changeCount++;
      deletedPackObjectCount++;
    }
  }

  /**
   * Returns a view for {@code task} whose requests take time, fail, lose data and return wrong
   * bytes.
   */
  ObjectStore connectClient(BlockingTask task) {
    SimulatedArchiveStore store = this;
    return new ObjectStore() {
      @Override
      public List<String> listNames(String directory) throws IOException {
        return task.awaitResult(() -> sendRequest(() -> store.listNames(directory)));
      }

      @Override
      public byte[] readRange(String name, long offset, int maxLength) throws IOException {
        return task.awaitResult(
            () ->
                sendRequest(
                    () ->
                        damageRandomly(
                            store.readRange(name, offset, maxLength),
                            faultProbability,
                            READ_ERROR_MASK)));
      }

      @Override
      public boolean tryCreateObject(String name, byte[] content) throws IOException {
        return task.awaitResult(
            () ->
                sendRequest(
                    () ->
                        name.startsWith("packs/")
                            ? drawFault()
                                || store.tryCreateObject(
                                    name,
                                    damageRandomly(
                                        content,
                                        WRITE_DAMAGE_FACTOR * faultProbability,
                                        WRITE_ERROR_MASK))
                            : store.tryCreateObject(name, content)));
      }

      @Override
      public void deleteObject(String name) throws IOException {
        task.awaitResult(
            () ->
                sendRequest(
                    () -> {
                      store.deleteObject(name);
                      return name;
                    }));
      }
    };
  }

  /** A request takes effect also if its sender has ended, or has already seen it time out. */
  private <T> CompletableFuture<T> sendRequest(Callable<T> request) {
    if (isDown || drawFault()) {
      return CompletableFuture.failedFuture(new IOException("the store is down"));
    }
    RandomGenerator random = simulation.getRandom();
    CompletableFuture<T> response = new CompletableFuture<>();
    simulation.schedule(
        MILLISECONDS.toNanos(random.nextInt(1, drawFault() ? 3000 : 5)),
        () -> {
          try {
            response.complete(request.call());
          } catch (Exception e) {
            response.completeExceptionally(e);
          }
        });
    if (drawFault()) {
      response.completeExceptionally(new IOException("the request has timed out"));
    }
    return response;
  }

  private byte[] damageRandomly(byte[] content, double probability, byte errorMask) {
    if (content.length == 0 || simulation.getRandom().nextDouble() >= probability) {
      return content;
    }
    byte[] damaged = content.clone();
    damaged[damaged.length / 2] ^= errorMask;
    return damaged;
  }

  private boolean drawFault() {
    return simulation.getRandom().nextDouble() < faultProbability;
  }
}
