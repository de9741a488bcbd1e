package io.crosscut.bench.fault;

import io.crosscut.admin.GroupRecovery;
import io.crosscut.bench.workload.Schedule.Action;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Runs {@code crosscut recover} where the faults require that of an operator. */
final class StandbyRecovery {
  /** After these, a standby waits for both of its peers. */
  private static final Set<Action> REBOOT_ACTIONS =
      Set.of(Action.POWER_LOSS, Action.WIPE, Action.ROLLBACK);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private StandbyRecovery() {}

  /** Recovers each group that has lost one standby, if another has rebooted. */
  static void recoverGroups(FaultContext context, List<AppliedFault> faults)
      throws InterruptedException {
    ClusterConfig config = context.cluster().getConfig();
    List<String> rebootedNames =
        faults.stream()
            .filter(applied -> REBOOT_ACTIONS.contains(applied.getFault().action()))
            .flatMap(applied -> applied.listNames(Role.STANDBY).stream())
            .toList();
    for (List<String> survivors : context.listWorkingStandbys()) {
      if (survivors.size() == 2 && survivors.stream().anyMatch(rebootedNames::contains)) {
        for (StandbyConfig peer : config.listPeers(config.getStandby(survivors.getFirst()))) {
          if (!survivors.contains(peer.name())) {
            recoverWithout(context, peer.name());
          }
        }
      }
    }
  }

  private static void recoverWithout(FaultContext context, String absentName)
      throws InterruptedException {
    String command = "'crosscut recover --without " + absentName + "'";
    try {
      for (String name :
          GroupRecovery.recoverGroup(context.cluster().getConfig(), absentName, TIMEOUT)
              .recovered()) {
        context.skipped().addItem("unaided recovery of " + name, "the runner ran " + command);
      }
    } catch (IOException | UsageException e) {
      context.skipped().addItem(command, "it failed: " + e.getMessage());
    }
  }
}
