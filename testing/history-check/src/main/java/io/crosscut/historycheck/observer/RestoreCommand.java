package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.RestoreFailure;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.Event.UnsavedRestore;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Restores and dumps sampled cuts. It only records them, and the verdict checks them. */
@Command(
    name = "restore",
    description =
        "Restores announced cuts, records their content, and tries a cut that is not saved. Run it"
            + " on the observer's machine, while the chosen standbys are up.",
    footer =
        "%nExample:%n  promise-check restore --config crosscut.toml --history history \\%n   "
            + " --scratch /var/tmp --cut newest,random:2")
public final class RestoreCommand extends OperatorCommand {
  private static final int LISTING_LIMIT = 10_000;
  private static final long DISTANT_EPOCH_COUNT = 1_000_000;

  @Option(
      names = "--scratch",
      required = true,
      paramLabel = "DIR",
      description = "An existing directory that stores each restore until it is dumped.")
  Path scratchDirectory;

  @Option(
      names = "--cut",
      split = ",",
      paramLabel = "SELECTOR",
      defaultValue = "newest,random:2",
      description =
          "newest, epoch:NUMBER, random:COUNT, again:COUNT (cuts restored earlier) or phase:NAME (a"
              + " cut announced in that phase). Default: ${DEFAULT-VALUE}.")
  List<String> selectors;

  @Option(
      names = "--from",
      paramLabel = "NAME,NAME",
      description =
          "Restores each cut from these standbys, two of each replica group; repeatable. Default:"
              + " two different choices for each cut.")
  List<String> quorums = new ArrayList<>();

  @Option(
      names = "--parallel",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "Concurrent restores. Default: ${DEFAULT-VALUE}.")
  int parallelism;

  @Override
  int recordOperations(CrosscutCli cli, List<Event> events, EventLog log)
      throws IOException, InterruptedException, ExecutionException {
    if (!Files.isDirectory(scratchDirectory)) {
      throw new InputException("--scratch " + scratchDirectory + " is not a directory; create it");
    }
    if (parallelism < 1) {
      throw new InputException("--parallel " + parallelism + " must be at least 1");
    }
    Collection<List<String>> groups = cluster.readStandbyGroups();
    String runId = HistoryDirectory.getRunId(events);
    try (ExecutorService executor = Executors.newFixedThreadPool(parallelism)) {
      CutListing listing = cli.listCuts(LISTING_LIMIT);
      log.appendEvent(listing);
      var selector = new CutSelector(events, listing);
      List<Long> epochs =
          selectors.stream()
              .flatMap(text -> selector.selectEpochs(text).stream())
              .distinct()
              .toList();
      List<Callable<Event>> restores = new ArrayList<>();
      for (int index = 0; index < epochs.size(); index++) {
        long epoch = epochs.get(index);
        for (String quorum : selectQuorums(groups, index)) {
          restores.add(() -> reportEvent(log, restoreCut(cli, log, runId, epoch, quorum)));
        }
      }
      boolean failed = false;
      for (Future<Event> result : executor.invokeAll(restores)) {
        failed |= result.get() instanceof RestoreFailure;
      }
      reportEvent(
          log, restoreUnsavedCut(cli, listing.range().last(), selectQuorums(groups, 0).getFirst()));
      return failed ? 1 : 0;
    } catch (CrosscutCli.CommandFailedException exception) {
      long newestEpoch =
          HistoryDirectory.selectEvents(events, StatusReading.class).stream()
              .mapToLong(StatusReading::savedEpoch)
              .max()
              .orElseThrow(
                  () ->
                      new InputException("the observer saw no cut; start the cluster", exception));
      reportEvent(
          log,
          new RestoreFailure(
              MonotonicClock.readMicros(), newestEpoch, groups.toString(), exception.toString()));
      return 1;
    }
  }

  private List<String> selectQuorums(Collection<List<String>> groups, int cutIndex) {
    return quorums.isEmpty()
        ? List.of(formatQuorum(groups, cutIndex), formatQuorum(groups, cutIndex + 1))
        : quorums;
  }

  /** Returns the names of two standbys of each group, starting at {@code firstIndex}. */
  static String formatQuorum(Collection<List<String>> groups, int firstIndex) {
    return groups.stream()
        .flatMap(
            group ->
                IntStream.of(firstIndex, firstIndex + 1)
                    .mapToObj(index -> group.get(index % group.size())))
        .collect(Collectors.joining(","));
  }

  private Event restoreCut(CrosscutCli cli, EventLog log, String runId, long epoch, String quorum)
      throws IOException {

    Path outputDirectory = Files.createTempDirectory(scratchDirectory, "restore-");
    try {
      log.appendEvent(cli.showCut(epoch));
      long startUs = MonotonicClock.readMicros();
      JsonNode result = cli.restoreCut(epoch, quorum, outputDirectory, timeoutSeconds);
      long durationMs = (MonotonicClock.readMicros() - startUs) / 1000;
      DumpExtract dump = cli.dumpDirectory(outputDirectory, runId, timeoutSeconds);
      history.writeDump(dump.sha256(), runId, dump.elements());
      return new Restore(
          epoch,
          result.required("epoch").asLong(),
          quorum,
          result.required("digest").asString(),
          dump.sha256(),
          dump.lineCount(),
          durationMs);
    } catch (CrosscutCli.CommandFailedException exception) {
      return new RestoreFailure(MonotonicClock.readMicros(), epoch, quorum, exception.toString());
    } finally {
      deleteDirectory(outputDirectory);
    }
  }

  /**
   * Tries the very next cut if none was saved since {@code earlierSavedEpoch}, or else a distant
   * one.
   */
  private Event restoreUnsavedCut(CrosscutCli cli, long earlierSavedEpoch, String quorum)
      throws IOException, CrosscutCli.CommandFailedException {
    long savedEpoch = cli.listCuts(1).range().last();
    long epoch = savedEpoch + (savedEpoch == earlierSavedEpoch ? 1 : DISTANT_EPOCH_COUNT);
    Path outputDirectory = Files.createTempDirectory(scratchDirectory, "restore-");
    boolean accepted = true;
    try {
      cli.restoreCut(epoch, quorum, outputDirectory, timeoutSeconds);
    } catch (CrosscutCli.CommandFailedException _) {
      accepted = false;
    } finally {
      deleteDirectory(outputDirectory);
    }
    return new UnsavedRestore(epoch, accepted, cli.listCuts(1).range().last());
  }

  private static void deleteDirectory(Path directory) throws IOException {
    new ProcessBuilder("rm", "-rf", "--", directory.toString()).start().onExit().join();
  }
}
