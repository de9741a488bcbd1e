package io.crosscut.standby.divergence;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.ProofAuthenticator;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.EvidenceProtocol.ProvenLoss;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.writer.WriterRegistry;
import io.crosscut.standby.dependency.MissingDependencies;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.store.DurableState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@link LossAlert}s that a standby knows and its topology lacks, because the source's writer
 * has not reported them or its timeline has ended. A refused wait raises one, which every node of
 * the group and of the catalog stores. So does the claim of an old disk or a copy, until the writer
 * has compared its log.
 */
public final class AlertService {
  private static final String UNCOMPARED_CLAIM =
      "an old disk or a copy of it has run, and its writer has not reported what the backup lacks";

  private final UUID clusterId;
  private final StoreWriter writer;
  private final Supplier<WriterRegistry> writers;
  private final EvidenceFile file;

  /** The claims in each other group's last report. They stay while that group is unreachable. */
  private final Map<Integer, List<LossAlert>> lastClaimsByGroup = new TreeMap<>();

  public AlertService(
      Platform platform,
      UUID clusterId,
      Path dataDirectory,
      StoreWriter writer,
      ReadService readService,
      Supplier<WriterRegistry> writers)
      throws IOException {
    this.clusterId = clusterId;
    this.writer = writer;
    this.writers = writers;
    file = new EvidenceFile(platform, dataDirectory);
    file.getContent().losses().stream()
        .filter(this::hasFlaggedCuts)
        .map(AlertService::convertLoss)
        .forEach(this::storeAlert);
    readService.setVerdictListener(this::recordVerdicts);
  }

  public void addKey(EpochKey key) {
    file.addKey(key);
  }

  public List<EpochKey> listKeys() {
    return file.getContent().keys();
  }

  /** Returns the alerts of this node's report to its peers and the catalog nodes. */
  public List<LossAlert> listOwnAlerts() {
    return Stream.concat(listStoredAlerts().stream(), listClaimAlerts().stream())
        .distinct()
        .toList();
  }

  /** Stores those alerts of another node's {@code report} that no writer can refute. */
  public void acceptReport(MissingCuts report) {
    report.alerts().stream().filter(alert -> !isRefutable(alert)).forEach(this::storeAlert);
    if (report.group() != writer.getView().getGroup()) {
      lastClaimsByGroup.put(
          report.group(), report.alerts().stream().filter(AlertService::isRefutable).toList());
    }
  }

  /** Returns the alerts of this node and of the recent {@code reportsByGroup}. */
  public List<LossAlert> collectAlerts(Map<Integer, List<MissingCuts>> reportsByGroup) {
    List<LossAlert> alerts = new ArrayList<>(listOwnAlerts());
    reportsByGroup.values().stream()
        .flatMap(List::stream)
        .flatMap(report -> report.alerts().stream())
        .filter(AlertService::isRefutable)
        .forEach(alerts::add);
    lastClaimsByGroup.forEach(
        (group, claims) -> alerts.addAll(reportsByGroup.containsKey(group) ? List.of() : claims));
    return alerts.stream().distinct().toList();
  }

  /**
   * Returns the proofs of refused waits for which the writer of {@code source} must raise an alert.
   */
  public List<Proof> listRefusedProofs(SourceHistory source) {
    return file.getContent().alerts().stream()
        .filter(alert -> source.hasIdentity(alert.timeline(), alert.source()))
        .flatMap(alert -> alert.lostProofs().stream())
        .filter(source::needsAlert)
        .toList();
  }

  /** Returns the oldest last closed cut of the open flags that only the stored alerts cause. */
  public long findClosedEpoch() {
    DurableState state = writer.getDurableState();
    return CutFlags.NONE
        .addAlerts(
            state.getTopology(), writer.getRetention(), state.getWatermark(), listStoredAlerts())
        .listUnacknowledged()
        .stream()
        .mapToLong(flag -> flag.historyBreak().lastClosedEpoch())
        .reduce(Topology.MAX_EPOCH, Math::min);
  }

  private List<LossAlert> listStoredAlerts() {
    return file.getContent().alerts().stream().filter(alert -> !isCommitted(alert)).toList();
  }

  private boolean isCommitted(LossAlert alert) {
    return !alert.lostProofs().isEmpty()
        && findSource(alert.timeline(), alert.source())
            .filter(source -> alert.lostProofs().stream().noneMatch(source::needsAlert))
            .isPresent();
  }

  private static boolean isRefutable(LossAlert alert) {
    return alert.reportEpoch() == Topology.MAX_EPOCH;
  }

  private void storeAlert(LossAlert alert) {
    if (!isCommitted(alert)) {
      file.setAlerts(
          alert.mergeInto(
              listStoredAlerts(),
              writer.getRetention().findAcknowledgedEpoch(writer.getView().getTopology())));
    }
  }

  /**
   * Verifies the MACs of a wait's proofs. A refused wait's {@code reply} is delayed until its alert
   * is durable, because the caller may exit.
   */
  private void recordVerdicts(CheckProofs query, Verdicts answer, Consumer<Answer> reply) {
    if (query.connectionIds().size() != answer.verdicts().size()) {
      reply.accept(answer);
      return;
    }
    ProofAuthenticator authenticator =
        new ProofAuthenticator(clusterId, query.sequence().timeline(), query.sequence().source());
    // Empty until the coordinators have created a key, before which proofs are unsigned.
    List<EpochKey> keys = listKeys().reversed();
    Set<Proof> authenticProofs = new HashSet<>();
    List<Verdict> verdicts = new ArrayList<>(answer.verdicts());
    for (int index = 0; index < verdicts.size(); index++) {
      Proof proof = query.proofs().get(index);
      long connectionId = query.connectionIds().get(index);
      if (keys.stream().anyMatch(key -> authenticator.verifyMac(key, proof, connectionId))) {
        authenticProofs.add(proof);
      } else if (proof.mac() != 0 && !keys.isEmpty() && verdicts.get(index) == Verdict.MATCHES) {
        verdicts.set(index, Verdict.UNAUTHENTIC);
      }
    }
    Verdicts verified = new Verdicts(answer.chain(), verdicts, answer.cutPosition());
    if (raiseAlert(query, verified, LossAlert.SEEN_WRITES, authenticProofs::contains)) {
      file.runWhenStored(() -> reply.accept(verified));
    } else {
      reply.accept(verified);
    }
  }

  /** Returns whether the cut of {@code query} must have an authentic proof, and lacks it. */
  boolean raiseAlert(
      CheckProofs query, Verdicts answer, String detail, Predicate<Proof> isAuthentic) {
    SourceHistory source =
        findSource(query.sequence().timeline(), query.sequence().source()).orElse(null);
    // A later epoch can still be saved, as after the reseed of an old disk that has taken writes.
    boolean hasEnded = query.sequence().timeline() < writer.getTimeline();
    List<Proof> lostProofs =
        MissingDependencies.listAbsentProofs(query, answer.verdicts()).stream()
            .filter(proof -> proof.precedesCut(query.epoch(), hasEnded ? answer.cutPosition() : -1))
            .filter(isAuthentic)
            .toList();
    if (source == null || lostProofs.isEmpty()) {
      return false;
    }
    List<Proof> storedProofs = listRefusedProofs(source);
    long acknowledgedEpoch =
        writer.getRetention().findAcknowledgedEpoch(writer.getView().getTopology());
    long savedEpoch = Math.max(query.epoch(), writer.getDurableState().getWatermark().epoch());
    LossAlert.create(
            source,
            detail,
            lostProofs.stream()
                .filter(proof -> !LostProofs.containsWrites(storedProofs, proof))
                .toList(),
            Math.max(savedEpoch, acknowledgedEpoch),
            acknowledgedEpoch,
            hasEnded)
        .ifPresent(this::storeAlert);
    return true;
  }

  /**
   * Returns one alert for each source with a claim that its writer has not resolved. After a
   * promotion no writer does, so an operator can acknowledge it.
   */
  private List<LossAlert> listClaimAlerts() {
    DurableState state = writer.getDurableState();
    List<LossAlert> alerts = new ArrayList<>();
    for (SourceHistory source : state.getTopology().sources()) {
      if (source.placement().getGroup() == state.view().getGroup()) {
        writers.get().listReporters(source.timeline(), source.agent()).stream()
            .filter(reporter -> !isClaimReported(reporter, source))
            .mapToLong(AlertService::getLastIntactEpoch)
            .min()
            .ifPresent(
                epoch ->
                    alerts.add(
                        new LossAlert(
                            source.timeline(),
                            source.getName(),
                            epoch,
                            findFinalEpoch(state, source).orElse(Topology.MAX_EPOCH),
                            UNCOMPARED_CLAIM,
                            List.of())));
      }
    }
    return alerts;
  }

  /**
   * A later process on an old disk may have reported its divergence. The claim of a copy that keeps
   * accepting writes stays unresolved, because its tail is always ahead of the writer's comparison.
   */
  private boolean isClaimReported(Candidate reporter, SourceHistory source) {
    Stream<LossAlert> openAlerts =
        source.alerts().stream()
            .filter(
                alert ->
                    !alert.isAcknowledged(
                        writer
                            .getRetention()
                            .findAcknowledgedEpoch(writer.getView().getTopology())));
    if (reporter.priority() == Priority.WRITER) {
      return openAlerts.anyMatch(alert -> alert.lastIntactEpoch() <= getLastIntactEpoch(reporter));
    }
    Marker tail = reporter.tail();
    return source.breaks().stream()
            .anyMatch(known -> known.generation() >= reporter.sequence().generation())
        || (tail != null
            && !source.needsAlert(
                LostProofs.createTailProof(tail, getLastIntactEpoch(reporter), 0)))
        || openAlerts.anyMatch(
            alert -> alert.detail().equals(LossAlert.describeCopyWrites(reporter.location())));
  }

  private static long getLastIntactEpoch(Candidate reporter) {
    return requireNonNull(reporter.unreportedBreak()).lastClosedEpoch();
  }

  /** Returns the last saved cut of {@code source}, or 0; empty until its timeline has ended. */
  static OptionalLong findFinalEpoch(DurableState state, SourceHistory source) {
    Watermark watermark = state.getWatermark();
    return watermark.timeline() > source.timeline()
        ? OptionalLong.of(
            watermark.savedEpochs().intersect(state.getTopology().getEpochsOf(source)).getLast())
        : OptionalLong.empty();
  }

  private Optional<SourceHistory> findSource(int timeline, String name) {
    return writer.getDurableState().getTopology().findSource(timeline, name);
  }

  /** Release 2.0.0 ignored a loss once a break had covered it. */
  private boolean hasFlaggedCuts(ProvenLoss loss) {
    SourceHistory source = findSource(loss.timeline(), loss.source()).orElse(null);
    if (source == null) {
      return true;
    }
    long generation =
        source.getGenerationAt(Math.max(loss.proofEpoch(), source.getFirstEpoch())).firstEpoch();
    return Stream.concat(
            source.breaks().stream(), writer.getRetention().getPolicy().unreportedBreaks().stream())
        .filter(known -> known.source().equals(loss.source()))
        .noneMatch(
            known ->
                known.isFromCopy()
                    ? known.lastClosedEpoch() <= loss.lastClosedEpoch()
                        && known.getReportEpoch() >= loss.proofEpoch()
                    : known.generation() >= generation);
  }

  /** The alert flags the same cuts, because all cuts of release 2.0.0 count as untracked. */
  private static LossAlert convertLoss(ProvenLoss loss) {
    return new LossAlert(
        loss.timeline(),
        loss.source(),
        loss.lastClosedEpoch(),
        loss.detectionEpoch(),
        LossAlert.SEEN_WRITES,
        List.of());
  }
}
