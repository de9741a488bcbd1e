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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Loads a staged cut into a running cluster, one topic at a time. A repeated load keeps the
 * finished topics and creates the unfinished one again, because a client may have written to it
 * meanwhile.
 */
public final class KafkaRestore implements Closeable {
  private static final Set<GroupState> IDLE_STATES = Set.of(GroupState.EMPTY, GroupState.DEAD);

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
      requireAbsentTopics(cut.getState().topics().keySet());
      progress = new LoadProgress(clusterId, preservesOffsets(), Map.of(), null, null, null);
    }
    Map<String, TopicListing> existing =
        new HashMap<>(
            ClientSettings.awaitResult("list topics", admin.listTopics().namesToListings()));
    List<RestoredTopic> unloaded = new ArrayList<>();
    for (RestoredTopic topic : topics) {
      if (!isLoaded(topic.name(), progress, existing)) {
        unloaded.add(topic);
      }
    }
    validateCut(cut.getState(), unloaded, existing.keySet());
    progress.writeTo(stateDirectory);
    if (!unloaded.isEmpty()) {
      createIncompleteTopic();
    }
    TopicListing unfinished = existing.get(progress.unfinishedTopic());
    if (unfinished != null) {
      var _ =
          ClientSettings.awaitResult(
              "delete topic " + unfinished.name(),
              admin.deleteTopics(TopicCollection.ofTopicIds(List.of(unfinished.topicId()))).all());
    }
    for (RestoredTopic topic : unloaded) {
      progress = loadTopic(cut, topic, progress);
    }
    deleteTopic(getIncompleteTopic(destination.name()));
    return topics.stream().map(progress::listWarnings).flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Refuses a topic that somebody else has created, or taken into use, since the restore began. */
  private boolean isLoaded(String topic, LoadProgress progress, Map<String, TopicListing> existing)
      throws IOException {
    TopicListing listing = existing.get(topic);
    if (listing == null) {
      return false;
    }
    boolean isUnfinished = topic.equals(progress.unfinishedTopic());
    String ownId =
        isUnfinished ? progress.unfinishedTopicId() : progress.loadedTopicIds().get(topic);
    boolean isOwn =
        (isUnfinished && ownId == null)
            ? hasLoadSettings(topic)
            : listing.topicId().toString().equals(ownId);
    if (!isOwn) {
      throw new IOException(
          ("a client has created topic %s at the destination since this restore began; unless it is"
                  + " in use, delete that topic, and run the same command again")
              .formatted(topic));
    }
    String incompleteTopic = getIncompleteTopic(destination.name());
    if (isUnfinished && !existing.containsKey(incompleteTopic)) {
      throw new IOException(
          ("somebody has deleted topic %s at the destination, so applications may use the"
                  + " unfinished topic %s; unless they do, delete it too, and run the same command"
                  + " again")
              .formatted(incompleteTopic, topic));
    }
    return !isUnfinished;
  }

  /** Recognizes a topic whose restore has ended before it could record the id. */
  private boolean hasLoadSettings(String topic) throws IOException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Map<String, String> overrides =
        ClientSettings.awaitResult(
                "read the settings of topic " + topic,
                admin.describeConfigs(List.of(resource)).all())
            .values()
            .stream()
            .flatMap(settings -> settings.entries().stream())
            .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
            .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    // An earlier release did not set this one.
    String key = TopicConfig.SEGMENT_BYTES_CONFIG;
    overrides.putIfAbsent(key, RestoredTopic.LOAD_SETTINGS.get(key));
    return overrides.equals(RestoredTopic.LOAD_SETTINGS);
  }

  /** Returns the progress with {@code topic}. */
  private LoadProgress loadTopic(StagedCut cut, RestoredTopic topic, LoadProgress progress)
      throws IOException {
    try {
      TopicLoader loader = new TopicLoader(destination, admin, cut);
      progress.withUnfinishedTopic(topic.name(), null).writeTo(stateDirectory);
      Uuid topicId = loader.createTopic(topic);
      progress.withUnfinishedTopic(topic.name(), topicId).writeTo(stateDirectory);
      LoadProgress loaded =
          progress.withLoadedTopic(topic.name(), topicId, loader.loadTopic(topic, topicId));
      loaded.writeTo(stateDirectory);
      return loaded;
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
  private void validateCut(CutState state, List<RestoredTopic> topics, Set<String> existingTopics)
      throws IOException {
    Set<String> groups = new TreeSet<>();
    for (RestoredTopic topic : topics) {
      state.partitions().stream()
          .filter(partition -> partition.id().topic().equals(topic.name()))
          .forEach(partition -> groups.addAll(partition.offsetsByGroup().keySet()));
      if (existingTopics.contains(topic.name())) {
        // An earlier run has checked and created it.
        continue;
      }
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
    if (!groups.isEmpty()) {
      requireIdleGroups(groups);
    }
  }

  /** Only a listing has the groups of every protocol, and the one with the empty id. */
  private void requireIdleGroups(Set<String> groups) throws IOException {
    // A listing omits the groups that this client may not access, whereas this fails for them.
    var _ =
        ClientSettings.awaitResult(
            "read the offsets of the groups",
            admin
                .listConsumerGroupOffsets(
                    groups.stream()
                        .collect(
                            Collectors.toMap(
                                group -> group, _ -> new ListConsumerGroupOffsetsSpec())))
                .all());
    for (GroupListing group : ClientSettings.awaitResult("list groups", admin.listGroups().all())) {
      if (!groups.contains(group.groupId())) {
        continue;
      }
      if (group.type().equals(Optional.of(GroupType.SHARE))) {
        throw new UsageException(
            "group %s is a share group at the destination of source '%s', and takes no offsets; delete it"
                .formatted(group.groupId(), destination.name()));
      }
      if (!IDLE_STATES.contains(group.groupState().orElse(GroupState.UNKNOWN))) {
        throw new UsageException(
            "group %s has members at the destination of source '%s'; stop those consumers"
                .formatted(group.groupId(), destination.name()));
      }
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
