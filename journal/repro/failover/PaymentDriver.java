import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.*;
import java.io.*;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Exposes the client libraries on standard input and output, in the protocol of FaultClient.
 *
 * <p>Arguments: CLUSTER_ID TRUST_FILE WAIT_ADDRESSES HISTORY_FILE, and then either seeds
 * (HOST:PORT) or the routes of timeline 1 (STREAM=HOST:PORT). The load appends "ACK KEY TIMELINE
 * TOKEN", "SAVED KEY EPOCH" and "FAILED KEY MESSAGE" to HISTORY_FILE.
 */
public final class PaymentDriver {
  private static final String TOPIC = "events";
  private static FailoverClient failover;
  private static StandinClient fixedClient;
  private static SavedCutClient backup;
  private static PrintStream history;
  private static volatile boolean isLoadRunning;
  private static final List<Thread> loadThreads = new ArrayList<>();
  private static final Semaphore waitPermits = new Semaphore(4);

  public static void main(String[] arguments) throws Exception {
    UUID clusterId = UUID.fromString(arguments[0]);
    backup = new SavedCutClient(clusterId, List.of(arguments[2].split(",")), Path.of(arguments[1]));
    history = new PrintStream(new FileOutputStream(arguments[3], true), true, UTF_8);
    Map<String, InetSocketAddress> routes = new HashMap<>();
    List<InetSocketAddress> seeds = new ArrayList<>();
    for (String target : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      String[] fields = target.split("[=:]");
      InetSocketAddress address = InetSocketAddress.createUnresolved(
          fields[fields.length - 2], Integer.parseInt(fields[fields.length - 1]));
      if (fields.length == 3) {
        routes.put(fields[0], address);
      } else {
        seeds.add(address);
      }
    }
    if (seeds.isEmpty()) {
      fixedClient = new StandinClient(new ServiceDirectory(clusterId, 1, routes));
    } else {
      failover = FailoverClient.connect(clusterId, seeds, Duration.ofSeconds(20));
    }
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] request = line.split(" ");
      Thread.ofPlatform().daemon().start(() -> {
        String response;
        try {
          response = "OK " + runOperation(request[1], Arrays.copyOfRange(request, 2, request.length));
        } catch (Exception e) {
          response = "EXCEPTION " + e;
        }
        System.out.println(request[0] + " " + response.replace('\n', ' '));
      });
    }
    System.exit(0);
  }

  private static StandinClient getClient() {
    return failover == null ? fixedClient : failover.getClient();
  }

  private static Object runOperation(String operation, String[] operands) throws Exception {
    StandinClient scope = getClient().createScope();
    switch (operation) {
      case "get-epoch" -> { return 0; }
      case "get-timeline" -> { return failover.getTimeline(); }
      case "get" -> { return scope.getDatabase().get(Integer.parseInt(operands[0]), operands[1]).get().isPresent(); }
      case "put" -> scope.getDatabase().put(Integer.parseInt(operands[0]), operands[1], new byte[4]).get();
      case "put-object" -> scope.getObjectStore().put(operands[0], new byte[4]).get();
      case "upload" -> scope.getObjectStore().put(operands[0], Files.readAllBytes(Path.of(operands[1]))).get();
      case "get-object-size" -> { return scope.getObjectStore().get(operands[0]).get().map(value -> value.length).orElse(-1); }
      case "publish" -> scope.getQueue().publish(TOPIC, operands[0], new byte[4]).get();
      case "transfer" -> insertRows(scope, operands[0], Integer.parseInt(operands[1]), Integer.parseInt(operands[2]));
      case "pay" -> runPayment(scope, operands[0]);
      case "start-load" -> startLoad(operands[0], Integer.parseInt(operands[1]), Integer.parseInt(operands[2]));
      case "stop-load" -> {
        isLoadRunning = false;
        for (Thread thread : loadThreads) {
          thread.join();
        }
      }
      case "scan" -> scanServices(scope, Path.of(operands[0]));
      default -> throw new IllegalArgumentException("unknown operation " + operation);
    }
    return scope.getCausalContext().exportToken();
  }

  private static void insertRows(StandinClient scope, String key, int firstShard, int secondShard) throws Exception {
    scope.getDatabase().insertAtomically(
        List.of(new Row(firstShard, key, new byte[4]), new Row(secondShard, key, new byte[4]))).get();
  }

  private static void runPayment(StandinClient scope, String key) throws Exception {
    Random random = ThreadLocalRandom.current();
    int shardCount = scope.getDatabase().getShardCount();
    int shard = random.nextInt(shardCount);
    byte[] receipt = new byte[random.nextInt(10) == 0 ? 30_000 : 200];
    random.nextBytes(receipt);
    scope.getObjectStore().put(key, receipt).get();
    insertRows(scope, key, shard, (shard + 1 + random.nextInt(shardCount - 1)) % shardCount);
    scope.getQueue().publish(TOPIC, key, new byte[2]).get();
  }

  private static void startLoad(String name, int threadCount, int pauseMs) {
    isLoadRunning = true;
    for (int index = 0; index < threadCount; index++) {
      String prefix = "t" + index + "/" + name + "-";
      loadThreads.add(Thread.ofPlatform().daemon().start(() -> runLoad(prefix, pauseMs)));
    }
  }

  private static void runLoad(String prefix, int pauseMs) {
    for (long sequence = 0; isLoadRunning; sequence++) {
      String key = prefix + sequence;
      try {
        Thread.sleep(pauseMs);
        int timeline = failover == null ? 1 : failover.getTimeline();
        StandinClient scope = getClient().createScope();
        if (failover != null && timeline != failover.getTimeline()) {
          continue;
        }
        runPayment(scope, key);
        String token = scope.getCausalContext().exportToken();
        history.println("ACK " + key + " " + timeline + " " + token);
        if (waitPermits.tryAcquire()) {
          backup.awaitSavedAsync(token, Duration.ofSeconds(10)).whenComplete((cut, error) -> {
            if (cut != null) {
              history.println("SAVED " + key + " " + cut.epoch());
            }
            waitPermits.release();
          });
        }
      } catch (Exception e) {
        history.println("FAILED " + key + " " + e.toString().replace('\n', ' '));
        java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
      }
    }
  }

  /** Writes "SERVICE KEY" for each row, object and message. */
  private static void scanServices(StandinClient scope, Path file) throws Exception {
    List<String> lines = new ArrayList<>();
    for (int shard = 0; shard < scope.getDatabase().getShardCount(); shard++) {
      for (String key = ""; key != null; ) {
        Page<Row> page = scope.getDatabase().scan(shard, key, 10_000).get();
        page.entries().forEach(row -> lines.add("database " + row.key()));
        key = page.nextKey();
      }
    }
    for (int partition = 0; partition < scope.getObjectStore().getPartitionCount(); partition++) {
      for (String key = ""; key != null; ) {
        Page<ObjectInfo> page = scope.getObjectStore().list(partition, key, 10_000).get();
        page.entries().forEach(object -> lines.add("objects " + object.key()));
        key = page.nextKey();
      }
    }
    for (int partition = 0; partition < scope.getQueue().getPartitionCount(TOPIC); partition++) {
      for (long offset = 0; ; ) {
        MessageBatch batch = scope.getQueue().consume(TOPIC, partition, offset, 10_000, Duration.ZERO).get();
        if (batch.messages().isEmpty()) {
          break;
        }
        batch.messages().forEach(message -> lines.add("queue " + message.key()));
        offset = batch.messages().getLast().offset() + 1;
      }
    }
    Files.write(file, lines);
  }
}
