package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.bench.fault.FaultContext;
import io.crosscut.bench.fault.FaultScheduler;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.services.RestoreDestination;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.platform.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a schedule's restores, one at a time: restores a cut, starts the services on it, reads
 * everything back, and deletes it. The first cut is restored twice, from different standbys.
 */
final class ScheduledRestores {
  /** Far enough ahead that a running cluster cannot save the cut while the command starts. */
  private static final long UNSAVED_EPOCH_MARGIN = 1_000_000;

  private static final double REPAIR_TIMEOUT_S = 10;
  private static final int MAX_EXPIRED_ATTEMPTS = 10;

  /**
   * One successful restore, to be checked once the history is final.
   *
   * @param selector the entry of {@code cuts} that chose it
   * @param standbys the nodes that it was limited to; empty for all
   */
  record CompletedRestore(
      String selector,
      List<String> standbys,
      boolean wasKilled,
      long outputBytes,
      RestoreCommandRunner.Summary summary,
      LoadAnalysis.Restore content) {}

  private final FaultContext context;
  private final BackupObserver observer;
  private final FaultScheduler faults;
  private final Workspace workspace;
  private final RestoredContents contents;
  private final Findings findings;
  private final BenchListener listener;

  private final SplittableRandom random;
  private final List<CompletedRestore> completedRestores = new ArrayList<>();

  ScheduledRestores(
      FaultContext context,
      FaultScheduler faults,
      Workspace workspace,
      RestoredContents contents,
      Findings findings,
      BenchListener listener) {
    this.context = context;
    this.observer = requireNonNull(context.observer());
    this.workspace = workspace;
    this.faults = faults;
    this.contents = contents;
    this.findings = findings;
    this.listener = listener;

    random = new SplittableRandom(context.workload().getSeed());
  }

  List<CompletedRestore> getCompletedRestores() {
    return completedRestores;
  }

  void runRestores(Schedule.Restore restore) throws IOException, InterruptedException {
    String label = " of the restore at " + restore.atS() + " s";
    LocalCluster cluster = context.cluster();
    if (observer.getSavedEpoch() == 0
        && !context.isLoadRunning()
        && cluster.listNodes().stream().allMatch(context.nodeFaults()::isUnaffected)) {
      listener.onStage("Waiting for the first cut");
      ClusterReadiness.awaitReady(cluster, cluster.listNodes());
    }
    for (String selector : restore.getCuts()) {
      faults.awaitStandbys();
      if (!context.hasStandbyQuorum()) {
        context
            .skipped()
            .addItem("cut " + selector + label, "fewer than two standbys were running");
        continue;
      }
      // A cut near the floor can expire while the command starts; another is selected then.
      int missingCount = selectEpochs(selector).size();
      boolean hasCuts = missingCount > 0;
      for (int attempt = 0; missingCount > 0 && attempt < MAX_EXPIRED_ATTEMPTS; attempt++) {
        for (long epoch : selectEpochs(selector).stream().limit(missingCount).sorted().toList()) {
          missingCount -= restoreCut(restore, selector, epoch) ? 1 : 0;
        }
      }
      if (!hasCuts || missingCount > 0) {
        context
            .skipped()
            .addItem("cut " + selector + label, "no such cut was saved by then, or it had expired");
      }
    }
  }

  /** Asks for a cut that is not saved, which must be refused without any output. */
  void requestUnsavedCut() throws IOException, InterruptedException {
    faults.awaitStandbys();
    if (!context.hasStandbyQuorum()) {
      context
          .skipped()
          .addItem("durability check of an unsaved cut", "fewer than two standbys were running");
      return;
    }
    boolean savesCuts =
        context.cluster().listNodes(Role.AGENT).stream().anyMatch(context::isRunning);
    long epoch = observer.getSavedEpoch() + (savesCuts ? UNSAVED_EPOCH_MARGIN : 1);
    Path directory = workspace.createRestoreDirectory();
    Path outputDirectory = directory.resolve("output");
    RestoreCommandRunner.Outcome outcome;
    try (RestoreDestination destination = createDestination(directory)) {
      outcome = createCommand(destination).runRestore(epoch, List.of(), outputDirectory);
    }
    if (epoch <= observer.getSavedEpoch()) {
      context
          .skipped()
          .addItem("durability check of an unsaved cut", "cut " + epoch + " was saved meanwhile");
    } else if (outcome.summary() != null || Files.exists(outputDirectory)) {
      findings.addViolation(
          Findings.DURABILITY,
          "the restore of the unsaved cut "
              + epoch
              + " wrote output and exited with "
              + outcome.exitCode());
    } else if (outcome.exitCode() != RestoreCommandRunner.EXIT_USAGE) {
      findings.addError(
          "the restore of the unsaved cut "
              + epoch
              + " exited with "
              + outcome.exitCode()
              + " instead of 2: "
              + outcome.errorText());
    }
    Directories.deleteRecursively(directory);
  }

  private RestoreDestination createDestination(Path directory)
      throws IOException, InterruptedException {
    return context.cluster().getServices().createDestination(workspace, directory);
  }

  private RestoreCommandRunner createCommand(RestoreDestination destination) {
    return new RestoreCommandRunner(
        workspace.getLauncher(),
        context.cluster().getConfigFile(),
        destination.listRestoreOptions());
  }

  private List<Long> selectEpochs(String selector) {
    long newestEpoch = observer.getSavedEpoch();
    RestorableCuts cuts = observer.getCuts().refreshCuts();
    String[] parts = selector.split(":", 2);
    LongStream epochs =
        switch (parts[0]) {
          case "newest" -> LongStream.of(Math.max(newestEpoch, cuts.savedEpochs().getLast()));
          case "oldest" -> streamEpochs(cuts).limit(1);
          case "at" ->
              LongStream.of(
                  observer.getSavedEpochAt(context.clock().toNanos(Double.parseDouble(parts[1]))));
          default -> {
            long firstEpoch = observer.getSavedEpochAt(context.clock().startNanos());
            long[] candidates = streamEpochs(cuts).filter(epoch -> epoch >= firstEpoch).toArray();
            yield random
                .ints(0, Math.max(1, candidates.length))
                .distinct()
                .limit(Math.min(Long.parseLong(parts[1]), candidates.length))
                .mapToLong(index -> candidates[index]);
          }
        };
    return epochs
        .filter(epoch -> epoch > 0 && epoch >= cuts.retention().floorEpoch())
        .boxed()
        .toList();
  }

  private static LongStream streamEpochs(RestorableCuts cuts) {
    return cuts.getRestorableEpochs().listRanges().stream()
        .flatMapToLong(range -> LongStream.rangeClosed(range.first(), range.last()));
  }

  /**
   * Returns false if the cut expired first. The run's first cut is restored again from other
   * standbys, and so is a cut whose restore is to be killed, because the first restore gives its
   * size.
   */
  private boolean restoreCut(Schedule.Restore restore, String selector, long epoch)
      throws IOException, InterruptedException {
    Double killFraction = restore.killRestoreAtFraction();
    boolean isRepeated = completedRestores.isEmpty() || killFraction != null;
    List<List<String>> groups = context.listWorkingStandbys();
    // During load, a later fault may hit either node of a pair.
    boolean usesPairs =
        isRepeated
            && groups.stream().allMatch(group -> group.size() >= 2)
            && context.clock().getElapsedS()
                >= context.workload().getSchedule().faults().stream()
                    .mapToDouble(Schedule.Fault::atS)
                    .max()
                    .orElse(0)
            && awaitRepair(groups.stream().flatMap(List::stream).toList());
    int completedCount = completedRestores.size();
    if (!restoreAndReadCut(
        restore,
        selector,
        epoch,
        usesPairs ? groups.stream().flatMap(group -> group.stream().limit(2)).toList() : List.of(),
        null)) {
      return false;
    }
    if (isRepeated && completedRestores.size() > completedCount) {
      if (!usesPairs || groups.stream().allMatch(group -> group.size() == 2)) {
        context
            .skipped()
            .addItem(
                "immutability check across pairs of standbys",
                "a standby was down or catching up, or faults were still to come");
      }
      var _ =
          restoreAndReadCut(
              restore,
              selector,
              epoch,
              usesPairs
                  ? groups.stream()
                      .flatMap(group -> group.stream().skip(group.size() - 2L))
                      .toList()
                  : List.of(),
              killFraction == null
                  ? null
                  : Math.round(killFraction * completedRestores.getLast().outputBytes()));
    }
    return true;
  }

  /**
   * Repeats a restore that failed while faults disabled two standbys of a group, as an operator
   * would.
   */
  private RestoreCommandRunner.Outcome runRestore(
      RestoreCommandRunner command, long epoch, List<String> standbys, Path outputDirectory)
      throws IOException, InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      RestoreCommandRunner.Outcome outcome = command.runRestore(epoch, standbys, outputDirectory);
      if (outcome.summary() != null
          || context.nodeFaults().listQuorumOutages().stream()
              .allMatch(outage -> outage.toNanos() < startNanos)) {
        return outcome;
      }
      faults.awaitStandbys();
      if (!context.hasStandbyQuorum()) {
        return outcome;
      }
    }
  }

  /** Returns false if the cut expired before the command started. */
  private boolean restoreAndReadCut(
      Schedule.Restore restore,
      String selector,
      long epoch,
      List<String> standbys,
      @Nullable Long killAtBytes)
      throws IOException, InterruptedException {
    boolean isRepeated =
        completedRestores.stream().anyMatch(completed -> completed.summary().epoch() == epoch);
    listener.onStage(
        "Restoring cut "
            + epoch
            + (isRepeated ? " again" : "")
            + (standbys.isEmpty() ? "" : " from " + String.join(", ", standbys)));
    Path directory = workspace.createRestoreDirectory();
    Path outputDirectory = directory.resolve("output");
    try (RestoreDestination destination = createDestination(directory)) {
      if (killAtBytes == null
          || createCommand(destination)
              .interruptRestore(epoch, standbys, outputDirectory, killAtBytes)) {
        return completeRestore(
            restore, selector, epoch, standbys, killAtBytes != null, destination, outputDirectory);
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
    context
        .skipped()
        .addItem("kill_restore_at_fraction for cut " + epoch, "the restore ended first");
    return restoreAndReadCut(restore, selector, epoch, standbys, null);
  }

  /** Runs or resumes a restore, and reads it back. Returns false if the cut had expired. */
  private boolean completeRestore(
      Schedule.Restore restore,
      String selector,
      long epoch,
      List<String> standbys,
      boolean wasKilled,
      RestoreDestination destination,
      Path outputDirectory)
      throws IOException, InterruptedException {
    RestoreCommandRunner.Outcome outcome =
        runRestore(createCommand(destination), epoch, standbys, outputDirectory);
    RestoreCommandRunner.Summary summary = outcome.summary();
    if (outcome.exitCode() == RestoreCommandRunner.EXIT_USAGE
        && epoch < observer.getCuts().refreshCuts().retention().floorEpoch()) {
      return false;
    }
    if (summary == null && !context.hasStandbyQuorum()) {
      context
          .skipped()
          .addItem("restore of cut " + epoch, "a second standby was lost while it ran");
    } else if (summary == null) {
      findings.addViolation(
          Findings.DURABILITY,
          "the restore of the saved cut "
              + epoch
              + " exited with "
              + outcome.exitCode()
              + ": "
              + outcome.errorText());
    } else {
      listener.onStage("Starting the services on cut " + epoch + " and reading everything back");
      long outputBytes = Directories.measureBytes(outputDirectory);
      try {
        int attemptIndex =
            contents.distributeCut(
                epoch, destination, outputDirectory, restore.isResumeConsumers());
        completedRestores.add(
            new CompletedRestore(
                selector,
                standbys,
                wasKilled,
                outputBytes,
                summary,
                new LoadAnalysis.Restore(
                    attemptIndex, epoch, observer.getCuts().findMarkers(epoch).orElse(null))));
      } catch (IOException e) {
        findings.addViolation(
            Findings.DURABILITY,
            "the services restored from cut " + epoch + " do not work: " + e.getMessage());
      }
    }
    return true;
  }

  /**
   * Returns whether status shows all of {@code standbys} as up within {@link #REPAIR_TIMEOUT_S}.
   */
  private boolean awaitRepair(List<String> standbys) throws InterruptedException {
    double endS = context.clock().getElapsedS() + REPAIR_TIMEOUT_S;
    while (context.clock().getElapsedS() < endS) {
      if (observer.findLatestStatus().stream()
          .flatMap(status -> status.nodes().stream())
          .filter(node -> node.state().equals(NodeStatus.UP))
          .map(NodeStatus::name)
          .toList()
          .containsAll(standbys)) {
        return true;
      }
      Thread.sleep(10);
    }
    return false;
  }
}
