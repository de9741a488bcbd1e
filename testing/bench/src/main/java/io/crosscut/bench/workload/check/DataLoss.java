package io.crosscut.bench.workload.check;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A service returned with an old or empty disk, so production itself lost acknowledged writes.
 *
 * @param lostTime from the time of the disk's state to the restart
 * @param lastEpochBefore the last epoch of the generation in which the backup reported a break;
 *     null if it reported none
 * @param savedCut the newest saved cut when the service stopped
 */
public record DataLoss(
    Set<String> streams,
    Interval lostTime,
    @Nullable Long lastEpochBefore,
    Observations.@Nullable CutMarkers savedCut) {}
