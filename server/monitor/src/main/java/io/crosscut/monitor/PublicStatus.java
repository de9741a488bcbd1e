package io.crosscut.monitor;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.platform.codec.Json;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/**
 * Removes from a status what an unauthenticated caller must not see. An agent describes a damaged
 * or failing source in its own words or its connector's, which can name keys.
 */
final class PublicStatus {
  private static final Pattern SOURCE_DETAIL =
      Pattern.compile("(source \\S+)( fails, and its agent retries)?: .*", Pattern.DOTALL);

  private PublicStatus() {}

  static ClusterStatus removeSourceDetails(ClusterStatus status) {
    List<BlockingStream> streams =
        status.blockingStreams().stream()
            .map(stream -> new BlockingStream(stream.stream(), removeDetail(stream.reason())))
            .toList();
    if (streams.equals(status.blockingStreams())) {
      return status;
    }
    ObjectNode tree = Json.MAPPER.valueToTree(status);
    tree.set("blocking_streams", Json.MAPPER.valueToTree(streams));
    return Json.MAPPER.treeToValue(tree, ClusterStatus.class);
  }

  private static String removeDetail(String reason) {
    Matcher match = SOURCE_DETAIL.matcher(reason);
    return match.find()
        ? reason.substring(0, match.end(1))
            + requireNonNullElse(match.group(2), " has damaged data")
            + "; 'crosscut status' shows the details"
        : reason;
  }
}
