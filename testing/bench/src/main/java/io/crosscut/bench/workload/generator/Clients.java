package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;
import io.crosscut.platform.UsageException;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The client-library instances of a run, and the numbering of the streams that they reach. */
final class Clients implements Closeable {
  private final ServiceDriver driver;

  private final List<ClientProcess> processes;
  private final List<String> streamNames = new CopyOnWriteArrayList<>();
  private final StreamGroup shards;
  private final StreamGroup objectPartitions;
  private final Map<String, StreamGroup> topics = new TreeMap<>();

  /** Only routes keys, so it opens no connection. */
  private final StandinClient router;

  private volatile ServiceDirectory currentDirectory;

  Clients(ServiceDriver driver, int clientCount) {
    this.driver = driver;
    ServiceDirectory directory = driver.getDirectory();
    currentDirectory = directory;
    processes =
        Stream.generate(() -> new ClientProcess(() -> driver.createClient(currentDirectory)))
            .limit(clientCount)
            .toList();
    router = new StandinClient(directory);
    shards = createGroup(directory.getShardStreams(), key -> router.getDatabase().getShard(key));
    objectPartitions =
        createGroup(directory.getObjectStreams(), key -> router.getObjectStore().getPartition(key));
    for (String topic : directory.getTopics()) {
      topics.put(
          topic,
          createGroup(
              directory.getTopicStreams(topic), key -> router.getQueue().getPartition(topic, key)));
    }
  }

  List<ClientProcess> getProcesses() {
    return processes;
  }

  /** Returns client {@code index} modulo their count or, if that is down, the next that is not. */
  Incarnation selectClient(long index) {
    int offset = 0;
    while (offset < processes.size() && getProcess(index + offset).isDown()) {
      offset++;
    }
    return getProcess(index + offset).getIncarnation();
  }

  /** Draws the client that continues a chain of {@code sender}, and passes it the token. */
  Incarnation handOff(Incarnation sender, SplittableRandom random) {
    Incarnation receiver =
        selectClient(
            processes.indexOf(sender.getProcess())
                + 1L
                + random.nextInt(Math.max(1, processes.size() - 1)));
    receiver.importToken(sender);
    return receiver;
  }

  /**
   * Starts to use the partitions that {@code directory} adds, after passing each to {@code
   * onNewStream}.
   */
  synchronized void addPartitions(ServiceDirectory directory, Consumer<String> onNewStream) {
    currentDirectory = directory;
    processes.forEach(process -> process.updateDirectory(directory));
    topics.forEach(
        (topic, group) ->
            directory.getTopicStreams(topic).stream()
                .skip(group.getStreamCount())
                .forEach(onNewStream.andThen(stream -> addStream(group, stream))));
  }

  /**
   * Returns the index of the stream that stores the offsets of {@code group} in {@code partition},
   * after passing it to {@code onNewStream} if it is new.
   */
  synchronized int registerCommitStream(
      StreamGroup.Member partition, String group, Consumer<String> onNewStream) {
    String stream = driver.getCommitStream(partition.name(), group);
    if (!streamNames.contains(stream)) {
      onNewStream.accept(stream);
      streamNames.add(stream);
    }
    return streamNames.indexOf(stream);
  }

  /** Returns a client that is none of the workload's, and that the caller closes. */
  ServiceClient createProbe(ServiceDirectory directory) {
    return driver.createClient(directory);
  }

  List<String> getStreamNames() {
    return streamNames;
  }

  /** Returns the streams that {@code operation} uses, or throws if the cluster has none. */
  StreamGroup getStreams(Operation operation, String topic) {
    StreamGroup streams = operation.isOnObjects() ? objectPartitions : shards;
    if (operation.isOnQueue()) {
      streams = topics.get(topic);
    }
    if (streams == null || streams.getStreamCount() == 0) {
      throw new UsageException(
          "the workload uses "
              + operation
              + (operation.isOnQueue() ? " on topic '" + topic + "'" : "")
              + ", for which the cluster has no streams; start a cluster for it with 'crosscut"
              + " local up --workload FILE'");
    }
    return streams;
  }

  /** Sends a read from every client to each server, which opens the connections. */
  CompletableFuture<Void> probeServers() {
    ServiceDirectory directory = currentDirectory;
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (ClientProcess process : processes) {
      ServiceClient client = process.getIncarnation().library;
      Set<InetSocketAddress> probedServers = new HashSet<>();
      BiConsumer<StreamGroup, IntFunction<CompletableFuture<?>>> probeGroup =
          (group, read) ->
              IntStream.range(0, group.getStreamCount())
                  .filter(
                      index ->
                          probedServers.add(directory.getAddress(group.getStream(index).name())))
                  .forEach(index -> replies.add(read.apply(index)));
      probeGroup.accept(shards, shard -> client.getRow(shard, "probe"));
      probeGroup.accept(objectPartitions, partition -> client.getObject(partition, "probe"));
      topics.forEach(
          (topic, group) ->
              probeGroup.accept(
                  group,
                  partition ->
                      client.fetchOffset(new ChainSpec.Consume(topic, "probe"), partition)));
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    processes.forEach(ClientProcess::close);
    driver.close();
  }

  private ClientProcess getProcess(long index) {
    return processes.get((int) (index % processes.size()));
  }

  private StreamGroup createGroup(List<String> streams, ToIntFunction<String> keyRouter) {
    StreamGroup group = new StreamGroup(new CopyOnWriteArrayList<>(), streams.size(), keyRouter);
    streams.forEach(stream -> addStream(group, stream));
    return group;
  }

  private void addStream(StreamGroup group, String stream) {
    streamNames.add(stream);
    group.members().add(new StreamGroup.Member(stream, streamNames.size() - 1));
  }
}
