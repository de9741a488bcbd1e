import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.wait.NotSavedException;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.PublishResult;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tools.jackson.databind.ObjectMapper;

/**
 * Sends chains of dependent writes to the stand-ins, and prints the events that history.py reads.
 * With "read" it prints the services' content instead. The argument is {@link Settings} as JSON.
 */
public final class ChainClient {
  private static final String TOPIC = "settlement";
  private static final int WORKER_COUNT = 6;
  private static final int TOKEN_FILE_COUNT = 8;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final AtomicLong nextId = new AtomicLong();
  private static Settings settings;
  private static StandinClient client;
  private static SavedCutClient backup;

  public record Settings(
      String mode,
      String name,
      UUID clusterId,
      int timeline,
      Map<String, Integer> portsByStream,
      List<String> waitAddresses,
      String trustFile,
      String tokenDirectory,
      int objectBytes,
      int pauseMs) {}

  /** A null hash is a delete. */
  public record Change(String service, String stream, String key, String hash) {}

  public record Handoff(List<String> operations, String token) {}

  public static void main(String[] arguments) throws Exception {
    settings = JSON.readValue(arguments[0], Settings.class);
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    settings
        .portsByStream()
        .forEach((stream, port) -> addresses.put(stream, new InetSocketAddress("127.0.0.1", port)));
    client =
        new StandinClient(
            new ServiceDirectory(settings.clusterId(), settings.timeline(), addresses),
            Duration.ofSeconds(4));
    if (settings.mode().equals("read")) {
      printContent();
      client.close();
      return;
    }
    backup =
        new SavedCutClient(
            settings.clusterId(), settings.waitAddresses(), Path.of(settings.trustFile()));
    for (int index = 0; index < WORKER_COUNT; index++) {
      new Thread(new Worker(index)::runChains).start();
    }
  }

  private static void printContent() throws Exception {
    for (int shard = 0; shard < client.getDatabase().getShardCount(); shard++) {
      for (String start = ""; start != null; ) {
        Page<Row> page = client.getDatabase().scan(shard, start, 10_000).join();
        for (Row row : page.entries()) {
          printJson("service", "database", "key", row.key(), "sha256", hashValue(row.value()));
        }
        start = page.nextKey();
      }
    }
    for (int partition = 0; partition < client.getObjectStore().getPartitionCount(); partition++) {
      for (String start = ""; start != null; ) {
        var page = client.getObjectStore().list(partition, start, 10_000).join();
        for (var object : page.entries()) {
          byte[] content = client.getObjectStore().get(partition, object.key()).join().get();
          printJson("service", "objects", "key", object.key(), "sha256", hashValue(content));
        }
        start = page.nextKey();
      }
    }
    for (int partition = 0; partition < client.getQueue().getPartitionCount(TOPIC); partition++) {
      for (long offset = 0, endOffset = 1; offset < endOffset; ) {
        var batch = client.getQueue().consume(TOPIC, partition, offset, 10_000, Duration.ZERO).join();
        for (var message : batch.messages()) {
          printJson(
              "service", "queue", "key", message.key(), "offset", message.offset(),
              "sha256", hashValue(message.value()));
          offset = message.offset() + 1;
        }
        endOffset = batch.endOffset();
      }
    }
  }

  private static String hashValue(byte[] value) throws Exception {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(value));
  }

  private static void printJson(Object... namesAndValues) {
    Map<Object, Object> fields = new HashMap<>(Map.of("time", System.nanoTime()));
    for (int index = 0; index < namesAndValues.length; index += 2) {
      fields.put(namesAndValues[index], namesAndValues[index + 1]);
    }
    System.out.println(JSON.writeValueAsString(fields));
  }

  /** Sends one operation at a time. A chain ends at its first failure. */
  private static final class Worker {
    private final String headKey;
    private final List<String> predecessors = new ArrayList<>();
    private final List<String> namedOperations = new ArrayList<>();
    private StandinClient scope;
    private boolean isHeadWritable = true;

    Worker(int index) {
      headKey = "head/" + settings.name() + index;
    }

    void runChains() {
      while (true) {
        try {
          Thread.sleep(ThreadLocalRandom.current().nextInt(2 * settings.pauseMs() + 1));
          runChain();
        } catch (Exception exception) {
          System.err.println(exception);
        }
      }
    }

    private void runChain() throws Exception {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      scope = client.createScope();
      namedOperations.clear();
      // The files with high indexes are rarely replaced, so they have old tokens.
      Path importFile = Path.of(settings.tokenDirectory(), "" + random.nextInt(TOKEN_FILE_COUNT));
      boolean hasImport = random.nextInt(3) == 0 && Files.exists(importFile);
      if (hasImport) {
        Handoff handoff = JSON.readValue(importFile.toFile(), Handoff.class);
        scope.getCausalContext().importToken(handoff.token());
        predecessors.addAll(handoff.operations());
        namedOperations.addAll(handoff.operations());
      } else if (random.nextInt(3) == 0) {
        scope
            .getDatabase()
            .get("head/" + settings.name() + random.nextInt(WORKER_COUNT))
            .join()
            .ifPresent(value -> predecessors.add(new String(value, UTF_8).split(" ")[0]));
      }
      String key = "tenant-" + random.nextInt(12) + "/" + createId();
      putObject(key, random.nextInt(60) == 0 ? 1_200_000 : settings.objectBytes());
      putRow(key);
      insertTransfer(key);
      publishMessage(key);
      if (isHeadWritable) {
        // A write without a reply could be applied after the next one.
        isHeadWritable = false;
        putRow(headKey);
        isHeadWritable = true;
      }
      switch (random.nextInt(6)) {
        case 0 -> putObject(key, 100);
        case 1 -> putRow(key);
        case 2 ->
            sendWrite(
                createId(),
                List.of(describeObject(key, null)),
                () -> scope.getObjectStore().delete(key));
        case 3 ->
            sendWrite(
                createId(), List.of(describeRow(key, null)), () -> scope.getDatabase().delete(key));
        default -> {}
      }
      Handoff handoff =
          new Handoff(List.copyOf(namedOperations), scope.getCausalContext().exportToken());
      if (!hasImport) {
        Path staging = Path.of(settings.tokenDirectory(), createId());
        JSON.writeValue(staging.toFile(), handoff);
        int index = Math.min(TOKEN_FILE_COUNT - 1, Long.numberOfTrailingZeros(random.nextLong()));
        Files.move(staging, staging.resolveSibling("" + index), StandardCopyOption.ATOMIC_MOVE);
      }
      if (random.nextInt(2) == 0) {
        startWait(handoff);
      }
    }

    private static void startWait(Handoff handoff) {
      backup
          .awaitSavedAsync(handoff.token(), Duration.ofSeconds(20))
          .whenComplete(
              (cut, error) ->
                  printJson(
                      "event", "wait", "operations", handoff.operations(), "token", handoff.token(),
                      "epoch", cut == null ? null : cut.epoch(),
                      "outcome", cut == null ? describeRefusal(error) : "SAVED"));
    }

    private static String describeRefusal(Throwable error) {
      return error instanceof NotSavedException refusal
          ? refusal.getReason().name()
          : error.getCause() == null ? error.toString() : describeRefusal(error.getCause());
    }

    private static String createId() {
      return settings.name() + "-" + nextId.incrementAndGet();
    }

    private static byte[] createValue(String id, int size) {
      byte[] value = new byte[size];
      ThreadLocalRandom.current().nextBytes(value);
      byte[] prefix = (id + " ").getBytes(UTF_8);
      System.arraycopy(prefix, 0, value, 0, prefix.length);
      return value;
    }

    private Change describeRow(String key, byte[] value) throws Exception {
      String stream = scope.getDatabase().getStream(scope.getDatabase().getShard(key));
      return new Change("database", stream, key, value == null ? null : hashValue(value));
    }

    private Change describeObject(String key, byte[] value) throws Exception {
      String stream = scope.getObjectStore().getStream(scope.getObjectStore().getPartition(key));
      return new Change("objects", stream, key, value == null ? null : hashValue(value));
    }

    private void putObject(String key, int size) throws Exception {
      String id = createId();
      byte[] value = createValue(id, size);
      sendWrite(
          id,
          List.of(describeObject(key, value)),
          () ->
              size > 1 << 20
                  ? scope.getObjectStore().upload(key, () -> new ByteArrayInputStream(value))
                  : scope.getObjectStore().put(key, value));
    }

    private void putRow(String key) throws Exception {
      String id = createId();
      byte[] value = createValue(id, 200);
      sendWrite(id, List.of(describeRow(key, value)), () -> scope.getDatabase().put(key, value));
    }

    private void insertTransfer(String keyPrefix) throws Exception {
      String id = createId();
      List<Row> rows = new ArrayList<>();
      List<Change> changes = new ArrayList<>();
      for (String key : Arrays.asList(keyPrefix + "/debit", keyPrefix + "/credit")) {
        byte[] value = createValue(id, 60);
        rows.add(new Row(scope.getDatabase().getShard(key), key, value));
        changes.add(describeRow(key, value));
      }
      sendWrite(id, changes, () -> scope.getDatabase().insertAtomically(rows));
    }

    private void publishMessage(String key) throws Exception {
      String id = createId();
      byte[] value = createValue(id, 100);
      String stream = scope.getQueue().getStream(TOPIC, scope.getQueue().getPartition(TOPIC, key));
      sendWrite(
          id,
          List.of(new Change("queue", stream, key, hashValue(value))),
          () -> scope.getQueue().publish(TOPIC, key, value));
    }

    private void sendWrite(String id, List<Change> changes, Supplier<CompletableFuture<?>> request) {
      printJson("event", "start", "id", id, "after", predecessors, "changes", changes);
      Object result = request.get().join();
      Long offset = result instanceof PublishResult published ? published.offset() : null;
      printJson("event", "end", "id", id, "offset", offset);
      predecessors.clear();
      predecessors.add(id);
      namedOperations.add(id);
    }
  }
}
