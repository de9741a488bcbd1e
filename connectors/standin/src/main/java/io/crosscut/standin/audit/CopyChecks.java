package io.crosscut.standin.audit;

import static io.crosscut.platform.Futures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.audit.ReservedState.PreparedRow;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Checks of a restored copy. Each returns its finding, or throws an exception whose message is the
 * finding. None contacts production.
 */
final class CopyChecks {
  private CopyChecks() {}

  /** See {@link CopyInspector#verifyServices}. */
  static String verifyIdentity(StandinClient client, ClusterView copy, ClusterView production)
      throws IOException {
    ServiceDirectory directory = ServiceDirectories.fromConfig(copy);
    Map<String, InetSocketAddress> copyAddresses =
        directory.getStreams().stream()
            .collect(Collectors.toMap(stream -> stream, directory::getAddress));
    try (StandinClient foreignClient =
        new StandinClient(
            new ServiceDirectory(
                production.clusterId(), production.getTimeline(), copyAddresses))) {
      for (StandinConfig standin : copy.listSources(StandinConfig.class)) {
        StreamName stream = StreamName.parse(standin.streams().getFirst());
        if (!isServed(client, stream) || isServed(foreignClient, stream)) {
          throw new IOException("'" + standin.name() + "' does not serve the copy's clients alone");
        }
      }
    }
    return copy.listSources(StandinConfig.class).size()
        + " servers answer the copy's identity and refuse production's";
  }

  private static boolean isServed(StandinClient client, StreamName stream) throws IOException {
    CompletableFuture<?> read =
        switch (stream.service()) {
          case DATABASE -> client.getDatabase().scan(stream.index(), "", 1);
          case QUEUE ->
              client.getQueue().consume(stream.topic(), stream.index(), 0, 1, Duration.ZERO);
          case OBJECTS -> client.getObjectStore().list(stream.index(), "", 1);
        };
    try {
      var _ = awaitResult(read);
      return true;
    } catch (StandinException e) {
      if (e.getCode() != StandinException.Code.INVALID_REQUEST) {
        throw e;
      }
      return false;
    }
  }

  /** Compares the services with the states before and after the resolution of transactions. */
  static String verifyTransactions(
      StandinClient client, ReservedState cutState, ReservedState resolvedState)
      throws IOException {
    int prepareCount = resolvedState.listNames(ReservedKey.PREPARE).size();
    int decisionCount = resolvedState.listNames(ReservedKey.DECISION).size();
    if (prepareCount + decisionCount > 0) {
      throw new IOException(
          "the restore left "
              + prepareCount
              + " prepared transactions and "
              + decisionCount
              + " decisions");
    }
    Map<String, Boolean> decisionsById = new HashMap<>();
    for (Map.Entry<String, List<PreparedRow>> stream : cutState.listPreparedRows().entrySet()) {
      int shard = StreamName.parse(stream.getKey()).index();
      for (PreparedRow row : stream.getValue()) {
        Optional<ByteBuffer> expected =
            row.isDecided() ? Optional.of(row.value()) : Optional.empty();
        if (!awaitResult(client.getDatabase().get(shard, row.key()))
            .map(ByteBuffer::wrap)
            .equals(expected)) {
          throw new IOException(
              "a row in "
                  + stream.getKey()
                  + " contradicts the "
                  + (row.isDecided() ? "commit" : "abort")
                  + " of transaction "
                  + row.transactionId());
        }
        decisionsById.put(row.transactionId(), row.isDecided());
      }
    }
    return decisionsById.isEmpty()
        ? "the cut has no prepared transaction"
        : "of the cut's prepared transactions, "
            + Collections.frequency(decisionsById.values(), true)
            + " were committed and "
            + Collections.frequency(decisionsById.values(), false)
            + " aborted";
  }

  /** See {@link CopyInspector#verifyWrites}. */
  static String verifyWrites(StandinClient client, Set<String> streams) throws IOException {
    String key = "drill-probe-" + UUID.randomUUID();
    byte[] value = key.getBytes(UTF_8);
    for (String stream : streams) {
      if (!Arrays.equals(
          writeAndRead(client, StreamName.parse(stream), key, value).orElse(null), value)) {
        throw new IOException(stream + " does not return the value that it acknowledged");
      }
    }
    return streams.size() + " streams returned their probe";
  }

  private static Optional<byte[]> writeAndRead(
      StandinClient client, StreamName stream, String key, byte[] value) throws IOException {
    int index = stream.index();
    return awaitResult(
        switch (stream.service()) {
          case DATABASE ->
              client
                  .getDatabase()
                  .put(index, key, value)
                  .thenCompose(_ -> client.getDatabase().get(index, key));
          case OBJECTS ->
              client
                  .getObjectStore()
                  .put(index, key, value)
                  .thenCompose(_ -> client.getObjectStore().get(index, key));
          case QUEUE ->
              client
                  .getQueue()
                  .publish(stream.topic(), index, key, value)
                  .thenCompose(
                      published ->
                          client
                              .getQueue()
                              .consume(stream.topic(), index, published.offset(), 1, Duration.ZERO))
                  .thenApply(
                      batch -> batch.messages().stream().findFirst().map(QueueMessage::value));
        });
  }
}
