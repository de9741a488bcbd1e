package io.crosscut.admin;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.AuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.StoredTopology;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads saved cuts and status from the standbys, and from the configured archive. Its methods block
 * and are thread-safe.
 */
public final class CatalogClient implements CutCatalog {

  private static final Duration SLOW_NODE_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LOCAL_REPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(10);

  private final Credentials credentials;
  private final SystemEventLoop loop;
  private final Clock clock = new SystemClock();
  private final WatermarkReader watermarkReader;
  private final Map<Integer, List<StandbyConfig>> standbysByGroup;
  private final Map<List<StandbyConfig>, WatermarkReader> readersByGroup =
      new ConcurrentHashMap<>();
  private final Platform platform;
  private final Hello hello;
  private final AtomicLong backupId = new AtomicLong();
  private final GroupRouter router;
  private final ClusterStatusReader statusReader;
  private volatile boolean acceptsLastStandby;
  private volatile Optional<NodeReport> droppedCutReport = Optional.empty();
  private volatile Topology topology = Topology.NONE;
  private final ArchiveProvider.@Nullable Reader archive;
  private final HistoryReader tieredReader;
  private volatile boolean offersArchivedCuts;

  /** The cuts that only {@link #archive} had at the last reading. */
  private volatile IntervalSet archivedEpochs = IntervalSet.EMPTY;

  private volatile boolean isPlanArchived;

  public CatalogClient(ClusterConfig config) {
    this(config, config.standbys());
  }

  /** Creates a client that contacts only {@code standbys}. */
  public CatalogClient(ClusterConfig config, List<StandbyConfig> standbys) {
    this(config, standbys, Hello.createOperator(config), () -> Credentials.loadOperator(config));
  }

  /**
   * Creates a client with the identity of the standby {@code name}, for that node's own process.
   */
  public static CatalogClient connectAsStandby(
      ClusterConfig config, String name, Credentials credentials) {
    return new CatalogClient(
        config, config.standbys(), Hello.create(config, Role.STANDBY, name), () -> credentials);
  }

  private CatalogClient(
      ClusterConfig config,
      List<StandbyConfig> standbys,
      Hello hello,
      Supplier<Credentials> credentialsLoader) {
    StandbyConfig.requireNonEmpty(standbys);
    standbysByGroup = new ConcurrentSkipListMap<>(StandbyConfig.indexByGroup(standbys));
    if (!standbysByGroup.containsKey(ClusterConfig.CATALOG_GROUP)) {
      throw new UsageException(
          "none of the chosen standbys keeps the catalog; include two of group "
              + ClusterConfig.CATALOG_GROUP);
    }

    this.hello = hello;
    credentials = credentialsLoader.get();
    loop = new SystemEventLoop();
    platform = createPlatform(loop);
    watermarkReader = getReader(ClusterConfig.CATALOG_GROUP);
    router = new GroupRouter(this, standby -> List.of(getNode(standby)));
    archive =
        config.archive() == null
            ? null
            : ServiceLoader.load(ArchiveProvider.class, CatalogClient.class.getClassLoader())
                .findFirst()
                .orElseThrow()
                .createReader(config.archive());
    tieredReader = addArchiveTier(router);
    statusReader =
        new ClusterStatusReader(
            config,
            hello.role(),
            clock,
            watermarkReader,
            this::getNodes,
            this::getTopology,
            router);
  }

  /** Also contacts the replica groups that {@code edited} adds, or gives other nodes. */
  public void updateConfig(ClusterConfig edited) {
    statusReader.updateConfig(edited);
    StandbyConfig.indexByGroup(edited.standbys())
        .forEach(
            (group, standbys) -> {
              if (!standbysByGroup.containsKey(group)
                  || (group != ClusterConfig.CATALOG_GROUP
                      && !listNames(standbys).containsAll(listNames(listStandbys(group))))) {
                standbysByGroup.put(group, standbys);
              }
            });
  }

  private static List<String> listNames(List<StandbyConfig> standbys) {
    return standbys.stream().map(StandbyConfig::name).toList();
  }

  /** Throws a {@link UsageException} unless this client knows every group that saves new cuts. */
  public void requireAllGroups() throws IOException {
    for (SourceHistory source : getTopology().listCurrentSources()) {
      for (int group : List.of(source.placement().getGroup(), source.placement().targetGroup())) {
        if (listStandbys(group).isEmpty()) {
          throw new UsageException(describeUnknownGroup(group));
        }
      }
    }
  }

  static String describeUnknownGroup(int group) {
    return "no standby of replica group "
        + group
        + " is known; add the group's [[standby]] tables to the configuration, and its nodes to any"
        + " --from";
  }

  List<StandbyConfig> listStandbys(int group) {
    return standbysByGroup.getOrDefault(group, List.of());
  }

  /** Returns the placement in the cached topology, which every plan and listing renews. */
  Placement getPlacement(SequenceId sequence) throws IOException {
    Optional<SourceHistory> source = topology.findSource(sequence.timeline(), sequence.source());
    if (source.isEmpty()) {
      source = getTopology().findSource(sequence.timeline(), sequence.source());
    }
    return source
        .orElseThrow(
            () ->
                new DataUnavailableException(
                    "the standbys know no source "
                        + sequence.source()
                        + " on timeline "
                        + sequence.timeline(),
                    null))
        .placement();
  }

  Platform createPlatform(SystemEventLoop eventLoop) {
    return eventLoop.createPlatform(clock, new SystemDisk(), credentials);
  }

  @Override
  public long getBackupId() {
    return backupId.get();
  }

  /** See {@link WatermarkReader#findRecoveredHistory}. */
  Optional<PromotionHistory> findRecoveredHistory() {
    return watermarkReader.findRecoveredHistory();
  }

  Hello getHello() {
    return hello;
  }

  /** Returns the nodes of all groups. */
  List<StandbyClient> getNodes() {
    return standbysByGroup.keySet().stream()
        .flatMap(group -> getReader(group).getNodes().stream())
        .toList();
  }

  private StandbyClient getNode(StandbyConfig standby) {
    return getReader(standby.getGroup()).getNodes().stream()
        .filter(node -> node.getName().equals(standby.name()))
        .findFirst()
        .orElseThrow();
  }

  /** Connects to {@code group} when it is first needed. */
  private WatermarkReader getReader(int group) {
    return readersByGroup.computeIfAbsent(
        requireNonNull(standbysByGroup.get(group)),
        standbys ->
            CompletableFuture.supplyAsync(
                    () -> new WatermarkReader(platform, hello, standbys, backupId), loop)
                .join());
  }

  /**
   * Makes this client also read from a restarted catalog node that can reach no peer. Its cuts are
   * unconfirmed, and can be older than those of an earlier read.
   */
  public CatalogClient acceptLastStandby() {
    acceptsLastStandby = true;
    return this;
  }

  /**
   * If a promotion has dropped cut {@code epoch} and a standby outside the catalog's group keeps
   * it, makes this client use that standby's watermark, which is unconfirmed.
   */
  public void acceptDroppedCut(long epoch) throws IOException {
    if (standbysByGroup.size() == 1) {
      return;
    }
    Reading reading = readCatalogWatermark();
    if (reading.watermark().savedEpochs().contains(epoch)) {
      return;
    }
    List<SourceHistory> sources = getTopology(reading).listSourcesAt(epoch);
    List<CompletableFuture<Optional<NodeReport>>> reports =
        getNodes().stream()
            .filter(node -> !watermarkReader.getNodes().contains(node))
            .map(
                node ->
                    node.sendQuery(new ReadLocalReport(), NodeReport.class, LOCAL_REPORT_TIMEOUT)
                        .handle((report, _) -> Optional.ofNullable(report)))
            .toList();
    droppedCutReport =
        Futures.awaitResult(Futures.collectResults(reports)).stream()
            .flatMap(Optional::stream)
            .filter(
                report -> report.recovering() && report.watermark().savedEpochs().contains(epoch))
            .filter(report -> report.watermark().timeline() < reading.watermark().timeline())
            // The next timeline can have reused epoch.
            .filter(
                report ->
                    sources.stream()
                        .allMatch(source -> source.timeline() == report.watermark().timeline()))
            .findFirst();
  }

  /** Returns the announced watermark, or the one that {@link #acceptDroppedCut} has found. */
  public Reading readWatermark() throws IOException {
    Reading reading = readCatalogWatermark();
    // The catalog nodes' reports have the breaks, and the floor of the other groups' shares.
    return droppedCutReport
        .map(
            report ->
                new Reading(
                    report.watermark(),
                    false,
                    reading.reports(),
                    List.of(),
                    reading.requestedAtNanos()))
        .orElse(reading);
  }

  private Reading readCatalogWatermark() throws IOException {
    try {
      return Futures.awaitResult(watermarkReader.readWatermark(0, SLOW_NODE_TIMEOUT));
    } catch (IOException failure) {
      if (!acceptsLastStandby || failure instanceof InterruptedIOException) {
        throw failure;
      }
      return Futures.awaitResult(watermarkReader.readLastStandby()).orElseThrow(() -> failure);
    }
  }

  /** Acts like {@link #readWatermark} once it exceeds {@code epoch}, or after {@code timeout}. */
  public Reading awaitWatermarkAbove(long epoch, Duration timeout) throws IOException {
    return Futures.awaitResult(watermarkReader.readWatermark(epoch + 1, timeout));
  }

  /**
   * Returns the saved epoch as soon as it exceeds {@code epoch}, or at most about {@code timeout}
   * later.
   */
  public long awaitSavedEpochAbove(long epoch, Duration timeout) throws IOException {
    Reading reading = Futures.awaitResult(watermarkReader.awaitWatermark(epoch + 1, timeout));
    return reading.confirmed() ? reading.watermark().epoch() : epoch;
  }

  public ClusterStatus getStatus() throws IOException {
    return statusReader.readStatus().status();
  }

  /** A status whose ages already include the first {@code waitNanos} of the call that read it. */
  public record TimedStatus(ClusterStatus status, long waitNanos) {}

  /** Acts like {@link #getStatus}, for a caller that keeps counting the ages. */
  public TimedStatus getTimedStatus() throws IOException {
    return statusReader.readStatus();
  }

  /** Returns the last {@code secondCount} seconds of the age; none if no catalog node answers. */
  public AgeHistory readAgeHistory(int secondCount) {
    return statusReader.readAgeHistory(secondCount);
  }

  /** Returns the newest topology that the standbys have. */
  public Topology getTopology() throws IOException {
    return getTopology(readWatermark());
  }

  @Override
  public RestorableCuts readRestorableCuts() throws IOException {
    Reading reading = readWatermark();
    RestorableCuts cuts = RestorableCuts.create(reading, getTopology(reading));
    if (offersArchivedCuts) {
      cuts = cuts.addArchivedCuts();
      archivedEpochs = cuts.archivedEpochs();
    }
    return cuts;
  }

  /** Makes this client also offer the cuts that only the archive has, if one is configured. */
  public CatalogClient includeArchivedCuts() {
    offersArchivedCuts = archive != null;
    return this;
  }

  HistoryReader addArchiveTier(HistoryReader standbys) {
    return new TieredReader(standbys, archive);
  }

  @Override
  public SavedHistory readHistory() throws IOException {
    Reading reading = readWatermark();
    return SavedHistory.create(reading, getTopology(reading));
  }

  @Override
  public long findAnnouncedEpoch() throws IOException {
    return readWatermark().findAnnouncedEpoch();
  }

  @Override
  public RestorePlan planRestore(long epoch) throws IOException {
    RestorableCuts cuts = readRestorableCuts();
    cuts.requireRestorable(epoch);
    boolean isArchived = cuts.archivedEpochs().contains(epoch);
    if (!isArchived) {
      requireKnownGroups(epoch);
    }
    RestorePlan plan =
        new CutReader(selectReader(isArchived), topology)
            .planRestore(epoch, cuts.flags().listBreaks(epoch));
    isPlanArchived = isArchived;
    return plan;
  }

  private void requireKnownGroups(long epoch) {
    for (SourceHistory source : topology.listSourcesAt(epoch)) {
      if (source.placement().assignments().stream()
          .allMatch(assignment -> listStandbys(assignment.group()).isEmpty())) {
        throw new UsageException(
            "source "
                + source.getName()
                + " cannot be read: "
                + describeUnknownGroup(source.placement().getGroupAt(epoch)));
      }
    }
  }

  @Override
  public void visitCuts(IntervalSet epochs, Consumer<Cut> cutConsumer) throws IOException {
    IntervalSet archived = archivedEpochs;
    for (IntervalSet remaining = epochs; !remaining.isEmpty(); ) {
      long firstEpoch = remaining.findFirstPresent(0);
      boolean isArchived = archived.contains(firstEpoch);
      IntervalSet range =
          IntervalSet.ofRange(
              firstEpoch,
              (isArchived
                      ? archived.findFirstAbsent(firstEpoch)
                      : archived.findFirstPresent(firstEpoch))
                  - 1);
      new CutReader(selectReader(isArchived), topology)
          .readCuts(remaining.intersect(range), cutConsumer);
      remaining = remaining.subtract(range);
    }
  }

  @Override
  public IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) throws IOException {
    return selectReader(!epochs.intersect(archivedEpochs).isEmpty())
        .selectCutsToScan(epochs, limit);
  }

  private HistoryReader selectReader(boolean isArchived) {
    return isArchived ? requireNonNull(archive) : tieredReader;
  }

  /** Returns the archive if the latest plan reads it. */
  Optional<DeltaReader> findPlannedArchive() {
    return Optional.ofNullable(isPlanArchived ? archive : null);
  }

  /** Returns after the first answer. Without one, a standby records the read when it serves it. */
  @Override
  public void declareRead(String action, String detail) throws IOException {
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> answers =
        getNodes().stream()
            .map(
                node ->
                    node.sendQuery(
                            new DeclareRead(action, detail),
                            AuditEntries.class,
                            DECLARATION_TIMEOUT)
                        .thenApply(_ -> result.complete(null)))
            .toList();
    var _ = Futures.collectResults(answers).handle((_, _) -> result.complete(null));
    Futures.awaitResult(result);
  }

  /** Returns the union of the audit logs of the catalog's standbys that answer. */
  public AuditReading readAuditLog() throws IOException {
    return AuditReading.readFrom(watermarkReader.getNodes());
  }

  @Override
  public DeltaClient openDeltaClient() {
    return new DeltaClient(this);
  }

  /** Fetches the topology if a report shows a newer one than the cached one. */
  public synchronized Topology getTopology(Reading reading) throws IOException {
    for (NodeReport report : reading.reports()) {
      TopologyVersion reported =
          new TopologyVersion(
              report.storage().topologyTimeline(), report.storage().topologyEpoch());
      if (reported.isNewerThan(topology.getVersion())) {
        topology =
            router
                .getPool(ClusterConfig.CATALOG_GROUP)
                .queryAnyNode(
                    new ReadTopology(),
                    StoredTopology.class,
                    answer -> !reported.isNewerThan(answer.topology().getVersion()),
                    "the topology")
                .topology();
      }
    }
    return topology;
  }

  /** Returns a reader that shares this client's connections. */
  public ProofReader getProofReader() {
    return new ProofReader(
        group -> listStandbys(group).isEmpty() ? List.of() : getReader(group).getNodes());
  }

  /**
   * Returns a reader of the standbys' cuts that shares this client's connections. Bulk reads need a
   * {@link DeltaClient}.
   */
  public HistoryReader getDeltaReader() {
    return tieredReader;
  }

  @Override
  public void close() {
    loop.close();
    if (archive != null) {
      archive.close();
    }
  }
}
