package io.crosscut.standin;

import io.crosscut.connector.restore.RebuildSupport.LaterRecords;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceTopology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A backup in which {@code otherSources} have no record after the restored marker. */
record StubLaterRecords(
    List<SourceTopology> otherSources, Duration timeout, List<String> unresolvedKeys)
    implements LaterRecords {
  StubLaterRecords(List<SourceTopology> otherSources, Duration timeout) {
    this(otherSources, timeout, new ArrayList<>());
  }

  @Override
  public Duration getTimeout() {
    return timeout;
  }

  @Override
  public List<SourceTopology> awaitSources(String service) {
    return otherSources;
  }

  @Override
  public void scanRecords(String service, RecordSink sink) {}

  @Override
  public void requireAllRecords(String service, List<String> keys) {
    unresolvedKeys.addAll(keys);
  }
}
