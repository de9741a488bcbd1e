package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.services.RestoreDestination;
import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.RecordBatch;
import io.crosscut.bench.workload.check.RecordBatcher;
import io.crosscut.bench.workload.check.RestoredCut;
import io.crosscut.bench.workload.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the content of restored cuts to the histories. The observer reads each record once, and
 * sends 20 bytes about it to the load host that wrote it.
 */
final class RestoredContents {
  private static final String KEY = "restored-records";

  record Delivery(int attemptIndex, long epoch, RecordBatch batch) {}

  private final HostExchange exchange;
  private final List<ChainSpec.Consume> consumers;
  private final @Nullable History history;
  private final Map<String, Integer> runIdsByHost;
  private final Map<Integer, RestoredCut> cutsByAttempt = new ConcurrentHashMap<>();
  private int attemptCount;

  /** Every host calls it before the load starts. {@code history} is null on one without load. */
  RestoredContents(Workload workload, HostExchange exchange, @Nullable History history)
      throws IOException, InterruptedException {
    this.exchange = exchange;
    this.history = history;
    consumers =
        workload.chains().stream().flatMap(chain -> Stream.ofNullable(chain.consume())).toList();
    exchange.subscribeToKey(
        KEY,
        Delivery.class,
        (_, delivery) ->
            getCut(delivery.attemptIndex(), delivery.epoch()).addBatch(delivery.batch()));
    runIdsByHost =
        exchange.gatherValues(
            "run-id",
            exchange.getPlacement().listLoadHosts(),
            Integer.class,
            () -> requireNonNull(history).getRunId());
  }

  /** Reads cut {@code epoch} from {@code services}, and returns the index of this attempt. */
  int distributeCut(
      long epoch, RestoreDestination services, Path outputDirectory, boolean resumeConsumers)
      throws IOException, InterruptedException {
    int attemptIndex = attemptCount++;
    List<String> hosts = List.copyOf(runIdsByHost.keySet());
    services.readRecords(
        outputDirectory,
        consumers,
        resumeConsumers,
        stream ->
            new RecordBatcher(
                stream,
                List.copyOf(runIdsByHost.values()),
                (batch, index) -> {
                  try {
                    exchange.sendValue(
                        hosts.get(index), KEY, new Delivery(attemptIndex, epoch, batch));
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
    return attemptIndex;
  }

  /** Returns this load host's part of a restored cut. */
  RestoredCut getCut(int attemptIndex, long epoch) {
    return cutsByAttempt.computeIfAbsent(
        attemptIndex, _ -> new RestoredCut(requireNonNull(history), epoch));
  }
}
