package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.HostRestoreTarget;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.restore.DataSelection;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code restore}, {@code follow} and {@code promote}: the sources' data, and a
 * configuration that starts them, which is written last.
 */
public final class RestoreDirectory implements Closeable {
  static final String LOCK_FILE = "restore.lock";

  /** The control files of the three commands, and what an empty ext4 file system contains. */
  private static final Pattern NAMES_IN_UNUSED_DIRECTORY =
      Pattern.compile(
          "restore\\.(lock|state\\.tmp)|follow\\.(pid|stop)|promotion(\\.\\w+)?|lost\\+found");

  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  private final Disk disk = new SystemDisk();
  private final Path directory;
  private final UUID clusterId;
  private final boolean isWarmCopy;
  private final ServerDestinations destinations;
  private @Nullable Closeable lock;
  private @Nullable CompositeRestoreTarget target;
  private boolean hasWrittenAppliedCut;

  /** Changes no file. Throws a {@link UsageException} unless {@code directory} can be used. */
  public RestoreDirectory(Path directory, UUID clusterId, boolean isWarmCopy) throws IOException {
    this(directory, clusterId, isWarmCopy, List.of());
  }

  /**
   * Also takes the tables of {@code --destination}, for the sources of a {@link ServerConnector}.
   * If they are null, those sources stay staged, and the restored configuration omits them.
   */
  public RestoreDirectory(
      Path directory,
      UUID clusterId,
      boolean isWarmCopy,
      @Nullable List<SourceConfig> destinationTables)
      throws IOException {
    destinations = new ServerDestinations(disk, directory, destinationTables);
    this.directory = directory;
    this.clusterId = clusterId;
    this.isWarmCopy = isWarmCopy;
    Path existingPath = OutputPaths.findExistingPath(directory);
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw createRefusal("is not a directory; choose a new or empty directory");
    }
    if (!Files.isDirectory(existingPath) || !Files.isWritable(existingPath)) {
      throw createRefusal(
          "cannot be written, because "
              + existingPath
              + " is not a writable directory; choose another path");
    }
    var _ = readState();
  }

  /** Returns the state that an earlier run left, and refuses any other content. */
  Optional<RestoreState> readState() throws IOException {
    // Listed first: a concurrent run writes its state before any other file.
    List<String> names = disk.listNames(directory);
    Optional<RestoreState> state = RestoreState.readFrom(disk, directory);
    if (state.isEmpty()) {
      if (!names.stream().allMatch(NAMES_IN_UNUSED_DIRECTORY.asMatchPredicate())) {
        throw createRefusal("is not empty; choose a new or empty directory");
      }
    } else if (!state.get().clusterId().equals(clusterId)) {
      throw createRefusal(
          "contains a copy of cluster " + state.get().clusterId() + "; choose another directory");
    } else if (isWarmCopy != (state.get().request() == null)) {
      throw createRefusal(
          isWarmCopy
              ? "contains an unfinished restore; finish it with 'crosscut restore', or choose"
                  + " another directory"
              : "belongs to 'crosscut follow' and 'crosscut promote'; choose another directory");
    }
    return state;
  }

  /** Returns whether an earlier run has started to fill the directory. */
  public boolean hasState() throws IOException {
    return readState().isPresent();
  }

  public Optional<AppliedCut> readAppliedCut() throws IOException {
    return readState().map(RestoreState::finalCut);
  }

  UsageException createRefusal(String problem) {
    return new UsageException("--output " + directory + " " + problem);
  }

  /** Creates and locks the directory until it is closed; false if another process has the lock. */
  boolean tryLock() throws IOException {
    disk.createDirectories(directory);
    lock = disk.tryLock(directory.resolve(LOCK_FILE)).orElse(null);
    return lock != null;
  }

  void requireLock() throws IOException {
    if (!tryLock()) {
      throw createRefusal(
          "is in use by another restore, follow or promote; stop that process, or choose another"
              + " directory");
    }
  }

  /** Records what the locked directory is for, unless an earlier run has done so. */
  void initializeState(RestoreState.@Nullable Request request) throws IOException {
    if (readState().isEmpty()) {
      new RestoreState(clusterId, request, null, 0, null).writeTo(disk, directory);
    }
  }

  /**
   * Stores {@code backupId} unless it is 0, and refuses data of another backup. Two backups of one
   * cluster can use the same sequence ids and epochs for different data.
   */
  void bindToBackup(long backupId) throws IOException {
    RestoreState state = readState().orElseThrow();
    if (backupId == 0 || backupId == state.backupId()) {
      return;
    }
    if (state.backupId() != 0 && !openTarget().listSourceNames().isEmpty()) {
      throw createRefusal(
          "has data of another backup than these standbys; correct the [[standby]] tables, or"
              + " choose a new directory");
    }
    new RestoreState(clusterId, state.request(), state.finalCut(), backupId, state.completion())
        .writeTo(disk, directory);
  }

  /** Throws a {@link UsageException} unless each of {@code sources} that needs a server has one. */
  public void validateDestinations(ClusterConfig production, RestorePlan plan) throws IOException {
    destinations.validateDestinations(
        production, plan.sources().stream().map(RestorePlan.SourcePlan::source).toList());
  }

  public Restorer createRestorer(CutCatalog catalog, DeltaClient deltas) throws IOException {
    return createRestorer(catalog, deltas, DataSelection.ALL);
  }

  Restorer createRestorer(CutCatalog catalog, DeltaClient deltas, DataSelection selection)
      throws IOException {
    return new Restorer(
        epoch -> selection.selectSources(catalog.planRestore(epoch)),
        deltas.getReader(),
        openTarget(),
        RETRY_TIMEOUT,
        selection);
  }

  String describeLocation() throws IOException {
    return OutputPaths.describeLocation(directory);
  }

  Path getTemporaryFile() {
    return directory.resolve("restore.tmp");
  }

  private CompositeRestoreTarget openTarget() throws IOException {
    if (target == null) {
      target = new CompositeRestoreTarget(disk, directory, !isWarmCopy);
    }
    return target;
  }

  /** Records that every source has durably applied {@code cut}. */
  void writeAppliedCut(AppliedCut cut) throws IOException {
    RestoreState state = readState().orElseThrow();
    new RestoreState(clusterId, state.request(), cut, state.backupId(), state.completion())
        .writeTo(disk, directory);
    hasWrittenAppliedCut = true;
  }

  /** Replaces the breaks of the applied cut, for a later run that reaches no standby. */
  public void recordBreaks(List<HistoryBreak> breaks) throws IOException {
    RestoreState state = readState().orElseThrow();
    AppliedCut cut = requireNonNull(state.finalCut());
    if (!cut.breaks().equals(breaks)) {
      new RestoreState(
              clusterId,
              state.request(),
              cut.withBreaks(breaks),
              state.backupId(),
              state.completion())
          .writeTo(disk, directory);
    }
  }

  /**
   * Returns the configuration that {@link #completeServices} would write for {@code cut}, or throws
   * a {@link UsageException} if the services would refuse it.
   */
  ClusterConfig validateServices(
      ClusterConfig production, AppliedCut cut, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    try (PortReservation ports = new PortReservation()) {
      ConfigFiles.write(
          disk, getTemporaryFile(), configEditor.apply(createConfig(production, cut, ports)));
    }
    // An invalid file stays, because the error names one of its lines.
    ClusterConfig config = ConfigFiles.read(getTemporaryFile());
    Connectors.validateSources(config, List.of());
    disk.delete(getTemporaryFile());
    return config;
  }

  /**
   * Makes the final cut startable unless it is already, and returns its configuration file. {@code
   * configEditor} receives a configuration with only the sources.
   */
  public Path completeServices(ClusterConfig production, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    return completeServices(production, configEditor, /* endedAt= */ null, _ -> {});
  }

  /**
   * Also passes the cut's end time to each {@link ServerConnector}, and its warnings to {@code
   * warningListener}.
   */
  public Path completeServices(
      ClusterConfig production,
      UnaryOperator<ClusterConfig> configEditor,
      @Nullable Instant endedAt,
      Consumer<String> warningListener)
      throws IOException {
    Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
    if (!disk.exists(configFile)) {
      try (PortReservation ports = new PortReservation()) {
        AppliedCut cut = readAppliedCut().orElseThrow();
        ClusterConfig config = configEditor.apply(createConfig(production, cut, ports));
        destinations.validateDestinations(production, cut.sources());
        try (CompositeRestoreTarget completedTarget = openTarget()) {
          if (!hasWrittenAppliedCut) {
            verifyAppliedCut(completedTarget);
          }
          config =
              EmptySources.markAgents(
                  config, startCompletion(config, completedTarget).emptySourceNames());
          destinations
              .loadSources(cut.sources(), completedTarget.getStaging(), endedAt)
              .forEach(warningListener);
          completedTarget.completeRestore(config);
        }
        ConfigFiles.write(disk, configFile, config);
      }
    }
    return configFile;
  }

  /** See {@link HostRestoreTarget#readDecisions}. */
  byte[] readDecisions(SourceTopology source) throws IOException {
    return openTarget().readDecisions(source);
  }

  /**
   * Acts like {@link #completeServices} in a directory that has only some sources of {@code
   * config}.
   */
  void completeHostServices(ClusterConfig config, HostRestoreTarget.Activation activation)
      throws IOException {
    Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
    if (!disk.exists(configFile)) {
      List<String> emptySourceNames;
      try (CompositeRestoreTarget completedTarget = openTarget()) {
        if (!hasWrittenAppliedCut) {
          verifyAppliedCut(completedTarget);
        }
        emptySourceNames = startCompletion(config, completedTarget).emptySourceNames();
        completedTarget.completeSources(config, activation);
      }
      ConfigFiles.write(disk, configFile, EmptySources.markAgents(config, emptySourceNames));
    }
  }

  /** Durably records the start of the completion, or returns the record of an earlier run. */
  private RestoreState.Completion startCompletion(ClusterConfig config, RestoreTarget openedTarget)
      throws IOException {
    RestoreState state = readState().orElseThrow();
    RestoreState.Completion completion = state.completion();
    if (completion == null) {
      AppliedCut cut = requireNonNull(state.finalCut());
      completion =
          new RestoreState.Completion(
              EmptySources.listNames(config, cut.sources(), openedTarget),
              Restorer.countAppliedBytes(openedTarget, listVerifiableSources(cut)));
      new RestoreState(clusterId, state.request(), cut, state.backupId(), completion)
          .writeTo(disk, directory);
    }
    return completion;
  }

  /**
   * Returns the sources of {@code cut} that can be read after {@code completeRestore} has started.
   */
  private static List<SourceTopology> listVerifiableSources(AppliedCut cut) {
    return cut.sources().stream()
        .filter(source -> Connectors.getBySource(source).canVerifyCompletedRestore())
        .toList();
  }

  /** No source can be restored again, because transactions may already be resolved in others. */
  private void verifyAppliedCut(RestoreTarget openedTarget) throws IOException {
    AppliedCut cut = readAppliedCut().orElseThrow();
    RestoreState.Completion completion = readState().orElseThrow().completion();
    try {
      if (completion == null) {
        Restorer.verifySources(openedTarget, cut.sources(), cut.byteCount());
      } else {
        Restorer.verifySources(
            openedTarget, listVerifiableSources(cut), completion.verifiableByteCount());
      }
    } catch (CorruptDataException e) {
      throw new CorruptDataException(
          "--output %s was damaged after an earlier run wrote it (%s); check the disk, and %s"
              .formatted(
                  directory,
                  e.getMessage(),
                  isWarmCopy
                      ? "promote a new directory with --from-timeline " + cut.timeline()
                      : "restore into a new directory"),
          e);
    }
  }

  /** Paths are relative, so that the directory can be moved. */
  private ClusterConfig createConfig(
      ClusterConfig production, AppliedCut cut, PortReservation ports) throws IOException {
    List<SourceConfig> sources = new ArrayList<>();
    for (SourceTopology source : cut.sources()) {
      Connector connector = Connectors.getBySource(source);
      if (destinations.isLoaded(source)) {
        sources.add(destinations.getDestination(source));
      } else if (!(connector instanceof ServerConnector)) {
        sources.add(connector.createRestoredConfig(source, production, ports));
      }
    }
    return createServicesConfig(cut.clusterId(), cut.timeline(), sources);
  }

  /** Returns a configuration with only {@code sources}. */
  static ClusterConfig createServicesConfig(
      UUID clusterId, int timeline, List<SourceConfig> sources) {
    return new ClusterConfig(
        clusterId,
        timeline,
        null,
        null,
        null,
        null,
        List.of(),
        List.of(),
        sources,
        List.of(),
        null,
        /* tls= */ null);
  }

  /** Makes a reported restore an ordinary directory, which no later restore accepts. */
  public void deleteControlFiles() throws IOException {
    destinations.deleteStagedSources(readAppliedCut().orElseThrow().sources());
    disk.delete(getTemporaryFile());
    disk.delete(directory.resolve(RestoreState.FILE_NAME));
    disk.delete(directory.resolve(LOCK_FILE));
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = lock;
        Closeable _ = target) {
      lock = null;
      target = null;
    }
  }
}
