package io.crosscut.standin;

import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.connector.audit.DrillSupport;
import io.crosscut.connector.audit.DumpSupport;
import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.audit.StrandedWriteSupport;
import io.crosscut.connector.audit.WriteDecoding;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.HostRestoreTarget;
import io.crosscut.connector.restore.PlacementSupport;
import io.crosscut.connector.restore.RebuildSupport;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SelectionSupport;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.standin.audit.RecordDecoder;
import io.crosscut.standin.audit.StandinCopyInspector;
import io.crosscut.standin.audit.StandinWriteReader;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.service.SelectionFilter;
import io.crosscut.standin.store.FlushedStateReader;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.Handshake;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The connector of the stand-in database, queue and object store. */
public final class StandinConnector
    implements PlacementSupport,
        DrillSupport,
        DumpSupport,
        StrandedWriteSupport,
        RebuildSupport,
        SelectionSupport,
        WriteDecoding {
  private static final int HANDSHAKE_TIMEOUT_MS = 180_000;
  private static final Set<String> SERVICES =
      Stream.of(ServiceType.values())
          .map(ServiceType::toString)
          .collect(Collectors.toUnmodifiableSet());

  @Override
  public String getTableName() {
    return "standin";
  }

  @Override
  public Class<StandinConfig> getConfigType() {
    return StandinConfig.class;
  }

  @Override
  public Set<String> listServices() {
    return SERVICES;
  }

  @Override
  public void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {
    RoutingGuard.checkRouting(
        committedSources.stream().flatMap(source -> source.streams().stream()).toList(),
        ServiceDirectories.fromConfig(cluster));
  }

  @Override
  public Long describePosition(Position position) {
    return LogPosition.decode(position).offset();
  }

  @Override
  public StandinSource createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    return new StandinSource(
        cluster,
        sourceName,
        clock,
        disk,
        FlushedStateReader::open,
        current -> new MappedControlBlockDirectory(current.getControlDirectory()));
  }

  @Override
  public HostRestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad)
      throws IOException {
    return new StandinRestoreTarget(disk, directory, isBulkLoad);
  }

  @Override
  public Path getDataDirectory(Request request) {
    return StandinRebuildTarget.getTable(request).dataDirectory();
  }

  @Override
  public Optional<RebuildOrigin> inspectDataDirectory(Disk disk, Request request)
      throws IOException {
    return StandinRebuildTarget.inspectDirectory(disk, request);
  }

  @Override
  public RestoreTarget openRebuildTarget(Disk disk, Request request, LaterRecords laterRecords)
      throws IOException {
    return new StandinRebuildTarget(disk, request, laterRecords);
  }

  @Override
  public List<Change> decodeWrites(String stream, byte[] bytes, int offset, int length)
      throws IOException {
    return RecordDecoder.decodeWrites(stream, bytes, offset, length);
  }

  @Override
  public Map<String, List<Change>> decodePrepares(
      String stream, byte[] bytes, int offset, int length) throws IOException {
    return RecordDecoder.decodePrepares(stream, bytes, offset, length);
  }

  /** A partition's offsets must have no gaps. */
  @Override
  public boolean supportsKeyPrefix(String stream) {
    return ServiceType.fromStream(stream) != ServiceType.QUEUE;
  }

  @Override
  public boolean needsSource(SourceTopology selected, SourceTopology other) {
    return selected.service().equals(ServiceType.DATABASE.toString())
        && other.service().equals(selected.service());
  }

  @Override
  public MutationVisitor createKeyFilter(String keyPrefix, MutationVisitor output) {
    return new SelectionFilter(keyPrefix, output);
  }

  @Override
  public MutationVisitor createBookkeepingFilter(MutationVisitor output) {
    return new SelectionFilter(/* keyPrefix= */ null, output);
  }

  @Override
  public boolean canVerifyCompletedRestore() {
    return true;
  }

  @Override
  public StandinConfig createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) throws IOException {
    return createPlacedConfig(
        source, production, new SourcePlacement(ports.allocateAddress(), null, UUID.randomUUID()));
  }

  @Override
  public StandinConfig createPlacedConfig(
      SourceTopology source, ClusterView production, SourcePlacement placement) {
    Optional<StandinConfig> original =
        production
            .findSource(source.name())
            .filter(StandinConfig.class::isInstance)
            .map(StandinConfig.class::cast);
    return new StandinConfig(
        source.name(),
        source.service(),
        placement.address(),
        Path.of(source.name()),
        source.streams(),
        original.map(StandinConfig::retentionS).orElse(null),
        original.map(StandinConfig::backlogLimitBytes).orElse(null),
        placement.httpAddress(),
        placement.restoreId());
  }

  /** A service listens before it has opened its store, but answers a handshake only afterwards. */
  @Override
  public void awaitService(ClusterView cluster, String sourceName) throws IOException {
    Address address = cluster.getSource(sourceName, StandinConfig.class).address();
    try (Socket socket = new Socket()) {
      socket.connect(address.toSocketAddress());
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      new Handshake(cluster.clusterId(), cluster.getTimeline(), 1)
          .performOn(new FrameSocket(socket));
    } catch (StandinException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public CopyInspector inspectCopy(Path directory, List<SourceTopology> sources)
      throws IOException {
    return new StandinCopyInspector(directory, sources);
  }

  @Override
  public boolean dumpDirectory(Path directory, OutputStream output) throws IOException {
    return DataDump.writeJsonLines(directory, output);
  }

  @Override
  public boolean dumpDirectory(Path directory, DumpOptions options, OutputStream output)
      throws IOException {
    return DataDump.writeJsonLines(directory, options, output);
  }

  @Override
  public StrandedWriteReader openWriteReader(ClusterView cluster, Path temporaryDirectory)
      throws IOException {
    return new StandinWriteReader(cluster, temporaryDirectory);
  }
}
