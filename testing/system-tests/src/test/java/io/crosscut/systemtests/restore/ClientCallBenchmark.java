package io.crosscut.systemtests.restore;

import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Times each client call, one at a time, against a running cluster, for scripts/benchmark-commands.
 */
final class ClientCallBenchmark {
  private static final String TOPIC = "settlement";
  private static final int CALL_COUNT = 200;

  private ClientCallBenchmark() {}

  /** The argument is the configuration file. */
  public static void main(String[] arguments) {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(ConfigFiles.read(Path.of(arguments[0]))))) {
      for (int valueBytes : List.of(100, 100_000)) {
        measureValueCalls(client, createValue(valueBytes));
      }
      byte[] blob = createValue(100_000_000);
      measureCall(
          "upload, 100 MB",
          4,
          index ->
              client
                  .getObjectStore()
                  .upload("blob-" + index, () -> new ByteArrayInputStream(blob))
                  .join());
      measureCall(
          "download, 100 MB",
          4,
          index ->
              client
                  .getObjectStore()
                  .download("blob-" + index, OutputStream.nullOutputStream())
                  .join()
                  .orElseThrow());
      measureCall(
          "commitOffset",
          CALL_COUNT,
          _ -> client.getQueue().commitOffset(TOPIC, 0, "group", 0).join());
      measureCall(
          "fetchOffset",
          CALL_COUNT,
          _ -> client.getQueue().fetchOffset(TOPIC, 0, "group").join().orElseThrow());
      measureCall(
          "exportToken and importToken",
          100_000,
          _ -> client.getCausalContext().importToken(client.getCausalContext().exportToken()));
    }
  }

  private static void measureValueCalls(StandinClient client, byte[] value) {
    DatabaseClient database = client.getDatabase();
    ObjectStoreClient objects = client.getObjectStore();
    IntFunction<String> keys = index -> value.length + "/" + index;
    Map<String, IntFunction<CompletableFuture<?>>> calls = new LinkedHashMap<>();
    calls.put("row put", index -> database.put(0, keys.apply(index), value));
    calls.put(
        "row get", index -> database.get(0, keys.apply(index)).thenApply(Optional::orElseThrow));
    calls.put("scan of up to 100", _ -> database.scan(0, keys.apply(0), 100));
    calls.put(
        "insert on 2 shards",
        index ->
            database.insertAtomically(
                List.of(
                    new Row(1, keys.apply(index), value), new Row(2, keys.apply(index), value))));
    calls.put("row delete", index -> database.delete(0, keys.apply(index)));
    int partition = client.getQueue().getPartition(TOPIC, keys.apply(0));
    calls.put("publish", _ -> client.getQueue().publish(TOPIC, partition, "key", value));
    calls.put(
        "consume of up to 100",
        _ -> client.getQueue().consume(TOPIC, partition, 0, 100, Duration.ZERO));
    calls.put("object put", index -> objects.put(0, keys.apply(index), value));
    calls.put(
        "object get", index -> objects.get(0, keys.apply(index)).thenApply(Optional::orElseThrow));
    calls.put("list of up to 100", _ -> objects.list(0, keys.apply(0), 100));
    calls.put("object delete", index -> objects.delete(0, keys.apply(index)));
    calls.forEach(
        (name, call) ->
            measureCall(
                name + ", " + value.length + " bytes",
                CALL_COUNT,
                index -> call.apply(index).join()));
  }

  private static byte[] createValue(int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom().nextBytes(value);
    return value;
  }

  /** The first half of the calls is the warm-up. */
  private static void measureCall(String name, int callCount, IntConsumer call) {
    long[] durationsNanos = new long[callCount];
    for (int index = 0; index < callCount; index++) {
      long startNanos = System.nanoTime();
      call.accept(index);
      durationsNanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(durationsNanos, callCount / 2, callCount);
    System.out.printf(Locale.ROOT, "%s: %.3f ms%n", name, durationsNanos[callCount * 3 / 4] / 1e6);
  }
}
