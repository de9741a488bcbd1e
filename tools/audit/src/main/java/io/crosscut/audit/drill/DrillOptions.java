package io.crosscut.audit.drill;

import io.crosscut.admin.FlaggedCutPolicy;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a drill restores, and the limits that it must meet.
 *
 * @param epoch the cut; null for the newest
 * @param scratchParent an existing directory, in which the drill creates its own
 * @param expectedDigest the cut's digest in an earlier restore or drill
 * @param version the name and version of this program, for the report
 */
public record DrillOptions(
    @Nullable Long epoch,
    Path scratchParent,
    Duration maxAge,
    @Nullable Duration maxRestoreTime,
    @Nullable String expectedDigest,
    FlaggedCutPolicy flaggedCutPolicy,
    String version) {}
