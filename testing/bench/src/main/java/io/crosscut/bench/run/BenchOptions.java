package io.crosscut.bench.run;

import io.crosscut.bench.services.ServerType;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of one run.
 *
 * @param scale the factor by which the workload is scaled
 * @param directory null for a temporary directory
 * @param epochInterval null for the default
 * @param comparesWithoutBackup whether a run without backup comes first, to compare write latency
 * @param runsRestores false to leave out every restore
 * @param isStrict whether a missed {@link Requirement} fails the run
 */
public record BenchOptions(
    double scale,
    @Nullable Path directory,
    @Nullable Duration epochInterval,
    boolean withBackup,
    boolean comparesWithoutBackup,
    boolean isStrict,
    boolean runsRestores,
    ServerType services) {}
