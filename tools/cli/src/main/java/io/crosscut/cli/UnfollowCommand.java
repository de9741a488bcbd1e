package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code crosscut unfollow}. */
@Command(
    name = "unfollow",
    description =
        "Removes a stopped follower from status and alerts. Deletes no data. A follower that runs"
            + " is listed again within seconds.",
    footer = "  crosscut unfollow standby-host:/var/lib/crosscut/warm --config crosscut.toml")
final class UnfollowCommand extends ClusterCommand implements Callable<Integer> {
  record Summary(String location) {}

  @Parameters(paramLabel = "LOCATION", description = "The follower's location, as status shows it.")
  String location;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      List<String> locations =
          catalog.getStatus().followers().stream().map(FollowerStatus::location).toList();
      if (!locations.contains(location)) {
        throw new UsageException(
            "no follower has the location '" + location + "'; the followers are " + locations);
      }
      decisions.removeFollower(location);
    }
    reportOption.printReport(
        new Summary(location), _ -> "The follower of " + location + " is removed from status.");
    return Main.EXIT_SUCCESS;
  }
}
