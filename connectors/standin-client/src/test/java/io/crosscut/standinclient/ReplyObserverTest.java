package io.crosscut.standinclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ReplyObserverTest {
  private final ReplyObserver observer = new ReplyObserver();
  private final CausalContext scope = new CausalContext(new UUID(1, 2), 1).createScope();

  @Test
  void keepsTheProofOfALostReplyIfAMemorySnapshotContinuesTheConnection() {
    observeReply(0, 100, 1);
    observeReply(1, 200, 2);
    // The snapshot's own proof of position 200, with fingerprint 3, passed for a retransmission.
    observeReply(3, 300, 4);
    observeReply(4, 400, 5);

    assertThat(scope.listProofs()).map(WriteProof::fingerprint).containsExactly(2L, 5L);
  }

  private void observeReply(long previousFingerprint, long position, long fingerprint) {
    WriteProof proof = new WriteProof("db", position, fingerprint, 0, 0, 0, 0);
    observer.observeProof(decodeReply(ProofFrame.startFrame(previousFingerprint, proof)));
    observer.observeReply(decodeReply(Reply.startSuccess(1)), scope);
  }

  private static Reply decodeReply(FrameWriter writer) {
    ByteBuffer frame = Reply.finishFrame(writer, HybridTimestamp.ZERO);
    byte[] body = new byte[frame.getInt()];
    frame.get(body);
    return Reply.decode(new FrameReader(body));
  }
}
