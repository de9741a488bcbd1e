package io.crosscut.bench.command;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.run.ReportFormatter;
import io.crosscut.bench.services.RealServicesProvider;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.services.StandinServices;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.bench.workload.generator.LoadReport;
import io.crosscut.cli.ConfigOption;
import io.crosscut.cli.Main;
import io.crosscut.cli.ReportOption;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TestClusters;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut load}. */
@Command(
    name = "load",
    description =
        "Runs a workload's traffic against a running cluster. Its schedule is not applied.",
    footerHeading = "%nExample:%n",
    footer = {
      "  crosscut load --config /tmp/cluster/crosscut.toml \\",
      "    --workload workloads/peak.toml --scale 0.05"
    })
final class LoadCommand implements Callable<Integer> {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  @Mixin ConfigOption config;
  @Mixin WorkloadOptions workload;
  @Mixin ServicesOption services;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "The report leaves out this beginning of the load. Default: 5s.")
  Duration warmUp = LoadGenerator.DEFAULT_WARM_UP;

  @Option(
      names = "--allow-production",
      description = "Writes the test data into a cluster that 'crosscut local up' did not create.")
  boolean allowsProduction;

  @Mixin ReportOption report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload scaledWorkload = Workload.read(workload.file).scale(workload.scale);
    ClusterConfig cluster = config.readConfig();
    if (!allowsProduction && !TestClusters.isTestCluster(cluster)) {
      throw new UsageException(
          "cluster "
              + cluster.clusterId()
              + " is not a test cluster of 'crosscut local up', and load would write test data into"
              + " its services and their backup; add --allow-production if that is intended");
    }
    LoadReport result;
    boolean drained;
    try (LoadGenerator generator =
        LoadGenerator.createWithoutHistory(scaledWorkload, createDriver(cluster))) {
      report.printProgress("Connecting to the services and loading the initial data");
      generator.prepare();
      ScheduleClock clock = new ScheduleClock(generator.start(warmUp));
      while (!generator.awaitEnd(WorkloadOptions.PROGRESS_PERIOD)) {
        report.printProgress(
            ReportFormatter.formatProgress(clock.getElapsedS(), generator.getCounters()));
      }
      drained = generator.drainInstances(DRAIN_TIMEOUT);
      result = generator.getReport();
    }
    report.printReport(
        result,
        load ->
            ReportFormatter.formatTraffic(
                load.offeredPerS(), load.achievedPerS(), load.writeLatencyMs()));
    if (result.failedOperationCount() > 0) {
      report.printWarning(
          "the services refused "
              + result.failedOperationCount()
              + " operations, first: "
              + result.firstFailure());
    }
    if (!drained) {
      report.printWarning(
          "operations were still unanswered "
              + DRAIN_TIMEOUT.toSeconds()
              + " s after the end of load; check that every server runs, or lower --scale");
    }
    return drained && result.failedOperationCount() == 0 ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  private ServiceDriver createDriver(ClusterConfig cluster) throws IOException {
    return services.type == ServerType.REAL || cluster.listSources(StandinConfig.class).isEmpty()
        ? RealServicesProvider.loadProvider().createDriver(cluster)
        : new StandinServices().createDriver(cluster);
  }
}
