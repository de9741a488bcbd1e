package io.crosscut.kafka.restore;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.ClientSettings;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.platform.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Loads a staged cut into a running cluster, one topic at a time. A repeated load keeps the
 * finished topics and creates the unfinished one again, because a client may have written to it
 * meanwhile.
 */
public final class KafkaRestore implements Closeable {
  private final KafkaConfig destination;
  private final Path stateDirectory;
  private final Admin admin;

  public KafkaRestore(KafkaConfig destination, Path stateDirectory) throws IOException {
    this.destination = destination;
    this.stateDirectory = stateDirectory;
    admin = ClientSettings.createAdmin(destination);
  }

  /** Returns the empty topic that exists from a restore's first write until its last. */
  public static String getIncompleteTopic(String sourceName) {
    return "crosscut-incomplete-restore-" + sourceName;
  }

  /** Checks what is known before the cut is downloaded. */
  public void validateDestination(List<KafkaConfig> productionTables) throws IOException {
    Set<String> topics = new TreeSet<>(destination.topics());
    for (KafkaConfig production : productionTables) {
      if (production.sharesBrokerWith(destination)) {
        throw createRefusal("has a broker of production's source '" + production.name() + "'");
      }
      if (production.name().equals(destination.name())) {
        topics.addAll(production.topics());
      }
    }
    // Unlike an Admin, this fails at once if no broker is reachable.
    try (ClusterClient client = new ClusterClient(destination)) {
      if (readProgress(client.refreshLayout(List.of()).clusterId()).isEmpty()) {
        requireAbsentTopics(topics);
      }
    }
    Set<AclOperation> operations =
        ClientSettings.awaitResult(
            "describe the destination",
            admin
                .describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                .authorizedOperations());
    if (preservesOffsets() && (operations == null || !operations.contains(AclOperation.ALTER))) {
      throw new UsageException(
          ("preserving offsets at the destination of source '%s' needs the operation Alter on its"
                  + " cluster; grant it, or set restore.preserve_offsets = false")
              .formatted(destination.name()));
    }
  }

  /** Returns the warnings for the operator. */
  public List<String> loadSource(StagedSource source) throws IOException {
    StagedCut cut = new StagedCut(source);
    DescribeClusterResult cluster = admin.describeCluster();
    String clusterId = ClientSettings.awaitResult("describe the destination", cluster.clusterId());
    int brokerCount = ClientSettings.awaitResult("list the brokers", cluster.nodes()).size();
    if (clusterId.equals(cut.getState().clusterId())) {
      throw createRefusal("is the backed-up cluster " + clusterId);
    }
    Duration cutAge =
        source
            .getCutEndTime()
            .map(time -> Duration.between(time, Instant.now()))
            .orElse(Duration.ZERO);
    List<RestoredTopic> topics =
        cut.getState().topics().keySet().stream()
            .map(
                name ->
                    RestoredTopic.planTopic(
                        cut.getState(), name, destination.getRestoreOptions(), brokerCount, cutAge))
            .toList();
    LoadProgress progress = readProgress(clusterId).orElse(null);
    if (progress == null) {
      validateCut(cut.getState(), topics);
      progress = new LoadProgress(clusterId, preservesOffsets(), Map.of(), null);
      progress.writeTo(stateDirectory);
    }
    createIncompleteTopic();
    if (progress.unfinishedTopic() != null) {
      deleteTopic(progress.unfinishedTopic());
    }
    for (RestoredTopic topic : topics) {
      if (!isLoaded(topic.name(), progress)) {
        progress = progress.withUnfinishedTopic(topic.name());
        progress.writeTo(stateDirectory);
        progress = progress.withLoadedTopic(topic.name(), loadTopic(cut, topic));
        progress.writeTo(stateDirectory);
      }
    }
    deleteTopic(getIncompleteTopic(destination.name()));
    return topics.stream().flatMap(topic -> topic.warnings().stream()).toList();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Refuses a topic that somebody else has created since the restore began. */
  private boolean isLoaded(String topic, LoadProgress progress) throws IOException {
    if (topic.equals(progress.unfinishedTopic())) {
      return false;
    }
    TopicListing listing =
        ClientSettings.awaitResult("list topics", admin.listTopics().namesToListings()).get(topic);
    if (listing != null
        && !listing.topicId().toString().equals(progress.loadedTopicIds().get(topic))) {
      throw new IOException(
          ("a client has created topic %s at the destination during the restore; stop all clients,"
                  + " delete that topic, and run the same command again")
              .formatted(topic));
    }
    return listing != null;
  }

  private Uuid loadTopic(StagedCut cut, RestoredTopic topic) throws IOException {
    try {
      return new TopicLoader(destination, admin, cut).loadTopic(topic);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(
          "%s. The destination is incomplete; run the same command again, which loads topic %s anew"
              .formatted(e.getMessage(), topic.name()),
          e);
    }
  }

  /** Checks what only the downloaded cut shows. */
  private void validateCut(CutState state, List<RestoredTopic> topics) throws IOException {
    requireAbsentTopics(state.topics().keySet());
    for (RestoredTopic topic : topics) {
      try {
        var _ =
            ClientSettings.awaitResult(
                "create topic " + topic.name(),
                admin
                    .createTopics(
                        List.of(topic.toNewTopic(topic.settings())),
                        new CreateTopicsOptions().validateOnly(true))
                    .all());
      } catch (IOException e) {
        throw new UsageException(
            e.getMessage() + "; check the privileges, and the destination's [kafka.restore] table",
            e);
      }
    }
    Set<String> groups = new TreeSet<>();
    state.partitions().forEach(partition -> groups.addAll(partition.offsetsByGroup().keySet()));
    for (String group : groups) {
      if (hasMembers(group)) {
        throw new UsageException(
            "group %s has members at the destination of source '%s'; stop those consumers"
                .formatted(group, destination.name()));
      }
    }
  }

  private boolean hasMembers(String group) throws IOException {
    try {
      return ClientSettings.awaitResult(
              "describe group " + group, admin.describeConsumerGroups(List.of(group)).all())
          .values()
          .stream()
          .anyMatch(description -> !description.members().isEmpty());
    } catch (IOException e) {
      if (e.getCause() instanceof GroupIdNotFoundException) {
        return false;
      }
      throw e;
    }
  }

  private void requireAbsentTopics(Set<String> topics) throws IOException {
    Set<String> existing =
        new TreeSet<>(ClientSettings.awaitResult("list topics", admin.listTopics().names()));
    existing.removeIf(
        name -> !topics.contains(name) && !name.equals(getIncompleteTopic(destination.name())));
    if (!existing.isEmpty()) {
      throw createRefusal("already has the topics " + existing);
    }
  }

  private Optional<LoadProgress> readProgress(String clusterId) throws IOException {
    Optional<LoadProgress> progress =
        LoadProgress.readFrom(stateDirectory)
            .filter(stored -> stored.clusterId().equals(clusterId));
    if (progress.isPresent() && progress.get().preservesOffsets() != preservesOffsets()) {
      throw new UsageException(
          "restore.preserve_offsets of source '%s' has changed since its load began; set it to %s"
              .formatted(destination.name(), progress.get().preservesOffsets()));
    }
    return progress;
  }

  private void createIncompleteTopic() throws IOException {
    String name = getIncompleteTopic(destination.name());
    NewTopic topic = new NewTopic(name, Optional.of(1), Optional.empty());
    awaitUnless(
        TopicExistsException.class,
        "create topic " + name,
        admin.createTopics(List.of(topic)).all());
  }

  private void deleteTopic(String name) throws IOException {
    awaitUnless(
        UnknownTopicOrPartitionException.class,
        "delete topic " + name,
        admin.deleteTopics(List.of(name)).all());
  }

  private static void awaitUnless(
      Class<? extends KafkaException> ignoredFailure, String action, KafkaFuture<Void> call)
      throws IOException {
    try {
      var _ = ClientSettings.awaitResult(action, call);
    } catch (IOException e) {
      if (!ignoredFailure.isInstance(e.getCause())) {
        throw e;
      }
    }
  }

  private boolean preservesOffsets() {
    return destination.getRestoreOptions().preservesOffsets();
  }

  private UsageException createRefusal(String problem) {
    return new UsageException(
        "the destination of source '%s' %s; name a cluster that has none of the source's topics"
            .formatted(destination.name(), problem));
  }
}
