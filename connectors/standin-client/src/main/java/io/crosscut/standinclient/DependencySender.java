package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.wire.DependencyFrame;
import io.crosscut.standinclient.wire.FrameChannel;
import java.util.List;

/**
 * Sends each proof of a process's context once on a connection, and declares the first write after
 * a dropped proof untracked. Not thread-safe.
 */
final class DependencySender {
  private final CausalContext context;
  private long sentVersion;
  private long sentDropVersion;

  DependencySender(CausalContext context) {
    this.context = context;
  }

  /** Starts a new connection. */
  void clearSentProofs() {
    sentVersion = 0;
    sentDropVersion = 0;
  }

  /** Call it before each write. */
  void sendChangedProofs(FrameChannel channel) {
    long version = context.getProofVersion();
    if (version == sentVersion) {
      return;
    }
    List<WriteProof> changedProofs = context.listDependenciesAfter(sentVersion);
    long dropVersion = context.findDropVersion();
    boolean isUntracked = dropVersion > sentDropVersion;
    if (!changedProofs.isEmpty() || isUntracked) {
      channel.sendFrame(DependencyFrame.encodeRequest(changedProofs, isUntracked));
    }
    sentDropVersion = Math.max(sentDropVersion, dropVersion);
    sentVersion = version;
  }
}
