package io.crosscut.agent.source;

import io.crosscut.agent.marker.HistoryGuard;
import io.crosscut.agent.shipping.ClusterProgress;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.SessionProtocol.Hello;

/**
 * What the parts of an active agent share. Only tasks of {@code access} use the source and journal.
 */
public record SourceContext(
    Platform platform,
    ClusterConfig config,
    Hello hello,
    SourceAdapter source,
    MarkerJournal journal,
    SourceAccess access,
    ClusterProgress progress) {
  public String getSourceName() {
    return config.getAgent(hello.name()).source();
  }

  public HistoryGuard createGuard() {
    return new HistoryGuard(source, journal);
  }
}
