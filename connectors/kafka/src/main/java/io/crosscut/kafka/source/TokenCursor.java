package io.crosscut.kafka.source;

import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.kafka.cut.CutState;
import java.io.IOException;

/**
 * Reads the token of every record between two markers. That includes aborted records, because a
 * producer's context replaces its dependencies by any acknowledged record that carries them.
 */
final class TokenCursor implements DependencyCursor {
  private final KafkaSource source;
  private final DeltaScans scans;
  private final CutState end;
  private final TokenReader tokens = new TokenReader();

  TokenCursor(KafkaSource source, CutState start, CutState end) {
    this.source = source;
    this.end = end;
    scans = new DeltaScans(start);
  }

  @Override
  public boolean readDependencies(int maxBytes, DependencySink sink) throws IOException {
    return scans.readToCut(
        source.getSession(), end, maxBytes, (_, _, batch) -> tokens.readTokens(batch, sink));
  }
}
