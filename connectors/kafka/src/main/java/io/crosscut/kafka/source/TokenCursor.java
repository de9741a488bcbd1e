package io.crosscut.kafka.source;

import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafkaclient.KafkaDependencies;
import java.io.IOException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;

/**
 * Reads the token of every record between two markers. That includes aborted records, because a
 * producer's context replaces its dependencies by any acknowledged record that carries them.
 */
final class TokenCursor implements DependencyCursor {
  private final KafkaSource source;
  private final DeltaScans scans;
  private final CutState end;

  TokenCursor(KafkaSource source, CutState start, CutState end) {
    this.source = source;
    this.end = end;
    scans = new DeltaScans(start);
  }

  @Override
  public boolean readDependencies(int maxBytes, DependencySink sink) throws IOException {
    return scans.readToCut(
        source.getSession(),
        end,
        maxBytes,
        (_, batch, _) -> batch.visitRecords(record -> readToken(record, sink)));
  }

  private static void readToken(Record record, DependencySink sink) {
    byte[] token = null;
    for (Header header : record.headers()) {
      if (header.key().equals(KafkaDependencies.TOKEN_HEADER)) {
        token = header.value();
      }
    }
    if (token == null) {
      sink.acceptUntrackedWrite();
    } else {
      sink.acceptEncodedToken(token);
    }
  }
}
