package io.crosscut.systemtests.simulation;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The faults and operator actions of a seeded run. */
enum FaultType {
  KILL,
  KILL_IN_DISK_OPERATION,
  SERVICE_CRASH_LOOP,
  PAUSE,
  HOST_SUSPENSION,
  POWER_LOSS,
  POWER_LOSS_IN_DISK_OPERATION,
  POWER_LOSS_IN_RECOVERY,
  STANDBY_REGION_POWER_LOSS,
  GROUP_POWER_LOSS,
  PRIMARY_REGION_POWER_LOSS,
  HOST_ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  STANDBY_REGION_PARTITION,
  GROUP_PARTITION,
  COORDINATOR_LINK_PARTITION,
  CONNECTION_RESET,
  BANDWIDTH_LIMIT,
  SLOW_DISK,
  FSYNC_FAILURE,
  FULL_STANDBY_DISK,
  ALL_STANDBY_DISKS_FILLING,
  WALL_CLOCK_STEP,
  STANDBY_DISK_LOSS,
  STANDBY_DISK_LOSS_WITH_STALE_PEER,
  COORDINATOR_DISK_LOSS,
  ALL_COORDINATOR_DISKS_LOSS,
  ALL_COORDINATOR_DISKS_LOSS_WITH_IMAGE,
  SOURCE_DISK_LOSS,
  SOURCE_DISK_LOSS_WITH_LATE_MARKER,
  SOURCE_MEMORY_ROLLBACK,
  SOURCE_UNNOTICED_ROLLBACK,
  SOURCE_IMAGE,
  SECOND_AGENT,
  CONTROL_DIRECTORY_CHANGE,
  MARKER_JOURNAL_DAMAGE,
  AGENT_DIRECTORY_LOSS,
  SOURCE_BLOB_DAMAGE,
  SOURCE_CALL_FAILURE,
  FORGED_TOKEN,
  POISONED_SOURCE,
  STORED_DATA_DAMAGE,
  ALL_COPIES_DAMAGE,
  FILE_DAMAGE,
  LOG_TAIL_DAMAGE_WITH_STALE_PEER,
  HOLD,
  LEASE,
  RETENTION_EDIT,
  BREAK_ACKNOWLEDGEMENT,
  OPERATOR_RESEED,
  REPEATED_RESEED,
  TOPOLOGY_GROWTH,
  GROUP_ADDITION,
  SOURCE_MOVE,
  PROMOTION,
  PROMOTION_WITH_UNFENCED_STANDBY,
  PLANNED_SWITCHOVER,
  CANCELLED_SWITCHOVER;

  private static final int RARE_TYPE_DIVISOR = 16;
  private static final Set<FaultType> RARE_TYPES =
      EnumSet.of(
          GROUP_ADDITION,
          ALL_COPIES_DAMAGE,
          AGENT_DIRECTORY_LOSS,
          SOURCE_DISK_LOSS,
          SOURCE_DISK_LOSS_WITH_LATE_MARKER,
          SOURCE_MEMORY_ROLLBACK,
          SOURCE_UNNOTICED_ROLLBACK,
          POISONED_SOURCE,
          REPEATED_RESEED,
          PROMOTION,
          PROMOTION_WITH_UNFENCED_STANDBY,
          PLANNED_SWITCHOVER);

  /** Returns a random subset, so that runs differ in kind. */
  static List<FaultType> selectTypes(RandomGenerator random) {
    int divisor = random.nextInt(2, 7);
    List<FaultType> types =
        Stream.of(values())
            .filter(
                type ->
                    random.nextInt(RARE_TYPES.contains(type) ? RARE_TYPE_DIVISOR : divisor) == 0)
            .toList();
    return types.isEmpty() ? selectTypes(random) : types;
  }
}
