package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.BucketNames;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the objects that a snapshot omits because the server withholds their content. The first
 * cut that lacks such an object has a dependency that no marker includes, so it is flagged (rule
 * 28). See journal/kb1027-unreadable-objects.md.
 */
public final class UnreadableObjects {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableObjects.class);

  private final SourceConnection connection;
  private final Link root;
  private final Progress progress;
  private @Nullable ItemDependency firstDependency;
  private long fingerprintSum;
  private boolean isAppended;

  /** {@code root} is the node of the snapshot, which has {@code progress}. */
  public UnreadableObjects(SourceConnection connection, Link root, Progress progress) {
    this.connection = connection;
    this.root = root;
    this.progress = progress;
  }

  /** Logs {@code version}, and returns a dependency whose id names no version. */
  static ItemDependency reportObject(BucketNames names, ObjectVersion version) {
    LOGGER.error(
        "cannot back up {} in bucket '{}': it is archived, has a customer-provided key, or a policy"
            + " denies it to the agent; reseed the source once it is readable",
        version.describeVersion(),
        names.bucket());
    // An acknowledgement waives equal dependencies, so each version needs its own.
    String itemId = "unreadable object " + version.key() + " #";
    return new ItemDependency(names.objectStreamId(), itemId + version.computeFingerprint());
  }

  public void addObject(ObjectVersion version) {
    ItemDependency dependency = reportObject(connection.names(), version);
    fingerprintSum += version.computeFingerprint();
    if (firstDependency == null) {
      firstDependency = dependency;
    }
  }

  /** Appends a node with the dependency before the snapshot ends, and returns true. */
  public boolean appendNode() throws IOException {
    if (firstDependency != null && !isAppended) {
      // The sum distinguishes this set of objects from an acknowledged one.
      String itemId = firstDependency.itemId() + " of set " + fingerprintSum;
      ItemDependency dependency = new ItemDependency(firstDependency.streamId(), itemId);
      DependencyToken token = DependencyToken.createToken(List.of(dependency));
      var _ = connection.markers().appendNode(new MarkerNode(root, progress, List.of(), token, 0));
      isAppended = true;
    }
    return true;
  }

  /**
   * Returns the node from which the markers after {@code start} descend: that of {@link
   * #appendNode}, if there is one. It is the first child of a snapshot's node, and a proposal with
   * the same progress has entries.
   */
  static Link findFirstNode(SourceConnection connection, Link start) throws IOException {
    MarkerNode snapshot = connection.markers().readNode(start);
    Link child =
        snapshot.parent() == null ? connection.markers().findFirstChild(start).orElse(null) : null;
    if (child == null) {
      return start;
    }
    MarkerNode node = connection.markers().readNode(child);
    return node.entries().isEmpty() && node.progress().equals(snapshot.progress()) ? child : start;
  }
}
