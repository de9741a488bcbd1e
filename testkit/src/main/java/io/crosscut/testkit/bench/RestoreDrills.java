package io.crosscut.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.crosscut.core.config.Role;
import io.crosscut.standins.ServiceDirectories;
import io.crosscut.testkit.fault.FaultContext;
import io.crosscut.testkit.local.ClusterReadiness;
import io.crosscut.testkit.local.Directories;
import io.crosscut.testkit.local.LocalCluster;
import io.crosscut.testkit.local.Workspace;
import io.crosscut.workload.Schedule;
import io.crosscut.workload.check.Observations.CutMarkers;
import io.crosscut.workload.check.RestoredCut;
import io.crosscut.workload.check.RestoredCutReader;
import io.crosscut.workload.history.History;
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
final class RestoreDrills {
  /** Far enough ahead that a running cluster cannot save the cut while the command starts. */
  private static final long UNSAVED_EPOCH_MARGIN = 1_000_000;

  /**
   * One successful restore, to be checked once the history is final.
   *
   * @param selector the entry of {@code cuts} that chose it
   * @param standbys the nodes that it was limited to; empty for all
   */
  record Drill(
      String selector,
      List<String> standbys,
      RestoreCommandRunner.Summary summary,
      RestoredCut content,
      @Nullable CutMarkers markers) {}

  private final FaultContext context;
  private final BackupObserver observer;
  private final Workspace workspace;
  private final History history;
  private final Findings findings;
  private final BenchListener listener;
  private final RestoreCommandRunner command;
  private final SplittableRandom random;
  private final List<Drill> drills = new ArrayList<>();

  RestoreDrills(
      FaultContext context,
      Workspace workspace,
      History history,
      Findings findings,
      BenchListener listener) {
    this.context = context;
    this.observer = requireNonNull(context.observer());
    this.workspace = workspace;
    this.history = history;
    this.findings = findings;
    this.listener = listener;
    command = new RestoreCommandRunner(workspace.getLauncher(), context.cluster().getConfigFile());
    random = new SplittableRandom(context.workload().getSeed());
  }

  List<Drill> getDrills() {
    return drills;
  }

  void runRestores(Schedule.Restore restore) throws IOException, InterruptedException {
    String label = " of the restore at " + restore.atS() + " s";
    context
        .skipped()
        .addIfSet(
            restore.killRestoreAtFraction(),
            "kill_restore_at_fraction" + label,
            "the runner does not interrupt restores");
    long newestEpoch = observer.getSavedEpoch();
    observer.getCuts().refreshCuts();
    for (String selector : restore.getCuts()) {
      List<Long> epochs = selectEpochs(selector, newestEpoch);
      if (epochs.isEmpty()) {
        context.skipped().addItem("cut " + selector + label, "no cut was saved by then");
      }
      for (long epoch : epochs) {
        List<String> standbys = context.listWorkingStandbys();
        if (standbys.size() < 2) {
          context
              .skipped()
              .addItem("cut " + selector + label, "fewer than two standbys were running");
        } else if (drills.isEmpty()) {
          restoreTwice(selector, epoch, standbys, restore.isResumeConsumers());
        } else {
          runDrill(selector, epoch, List.of(), restore.isResumeConsumers());
        }
      }
    }
  }

  /** Asks for a cut that is not saved, which must be refused without any output. */
  void requestUnsavedCut() throws IOException, InterruptedException {
    if (context.listWorkingStandbys().size() < 2) {
      context
          .skipped()
          .addItem("durability check of an unsaved cut", "fewer than two standbys were running");
      return;
    }
    boolean savesCuts =
        context.cluster().listNodes(Role.AGENT).stream()
            .anyMatch(agent -> context.cluster().findProcess(agent).isPresent());
    long epoch = observer.getSavedEpoch() + (savesCuts ? UNSAVED_EPOCH_MARGIN : 1);
    Path directory = workspace.createRestoreDirectory();
    Path outputDirectory = directory.resolve("output");
    RestoreCommandRunner.Outcome outcome = command.runRestore(epoch, List.of(), outputDirectory);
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

  private List<Long> selectEpochs(String selector, long newestEpoch) {
    if (newestEpoch == 0) {
      return List.of();
    }
    String[] parts = selector.split(":", 2);
    LongStream epochs =
        switch (parts[0]) {
          case "newest" -> LongStream.of(newestEpoch);
          case "oldest" -> LongStream.of(1);
          case "at" ->
              LongStream.of(
                  observer.getSavedEpochAt(
                      context.timeline().toNanos(Double.parseDouble(parts[1]))));
          default -> {
            long firstEpoch =
                Math.clamp(
                    observer.getSavedEpochAt(context.timeline().startNanos()), 1, newestEpoch);
            yield random
                .longs(firstEpoch, newestEpoch + 1)
                .distinct()
                .limit(Math.min(Long.parseLong(parts[1]), newestEpoch - firstEpoch + 1));
          }
        };
    return epochs.filter(epoch -> epoch > 0).boxed().toList();
  }

  private void restoreTwice(
      String selector, long epoch, List<String> standbys, boolean resumeConsumers)
      throws IOException, InterruptedException {
    if (standbys.size() == 2) {
      context
          .skipped()
          .addItem(
              "immutability check across pairs of standbys",
              "only " + standbys + " were running, so both restores used them");
    }
    runDrill(selector, epoch, standbys.subList(0, 2), resumeConsumers);
    runDrill(
        selector, epoch, standbys.subList(standbys.size() - 2, standbys.size()), resumeConsumers);
  }

  private void runDrill(String selector, long epoch, List<String> standbys, boolean resumeConsumers)
      throws IOException, InterruptedException {
    boolean isRepeated = drills.stream().anyMatch(drill -> drill.summary().epoch() == epoch);
    listener.onStage(
        "Restoring cut "
            + epoch
            + (isRepeated ? " again" : "")
            + (standbys.isEmpty() ? "" : " from " + String.join(" and ", standbys)));
    Path directory = workspace.createRestoreDirectory();
    Path outputDirectory = directory.resolve("output");
    RestoreCommandRunner.Outcome outcome = command.runRestore(epoch, standbys, outputDirectory);
    RestoreCommandRunner.Summary summary = outcome.summary();
    if (summary == null) {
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
      LocalCluster restored = workspace.openRestoredCluster(outputDirectory);
      try {
        ClusterReadiness.startAndAwait(restored);
        RestoredCut content =
            RestoredCutReader.readCut(
                history,
                epoch,
                ServiceDirectories.fromConfig(restored.getConfig()),
                resumeConsumers);
        drills.add(
            new Drill(
                selector,
                standbys,
                summary,
                content,
                observer.getCuts().findMarkers(epoch).orElse(null)));
      } catch (IOException e) {
        findings.addViolation(
            Findings.DURABILITY,
            "the services restored from cut " + epoch + " do not work: " + e.getMessage());
      } finally {
        workspace.discardCluster(restored);
      }
    }
    Directories.deleteRecursively(directory);
  }
}
