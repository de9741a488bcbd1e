package io.crosscut.standin;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import io.crosscut.standin.log.ClientEvidence;
import io.crosscut.standin.log.CommitLog;
import java.security.SecureRandom;
import java.util.function.Consumer;

/** Makes a server's own requests to other servers depend on its log, as if it were a client. */
final class OwnLogObserver implements Consumer<CausalContext> {
  private static final SecureRandom CONNECTION_IDS = new SecureRandom();

  private final CommitLog log;
  private final ClientEvidence evidence;

  OwnLogObserver(CommitLog log, ClientEvidence evidence) {
    this.log = log;
    this.evidence = evidence;
  }

  @Override
  public void accept(CausalContext context) {
    // A clone with this process's memory would repeat a stored connection id.
    WriteProof end = evidence.signProof(log.readProof(), CONNECTION_IDS.nextLong());
    context.observeReply(log.readClock(), end);
  }
}
