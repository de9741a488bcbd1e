package io.crosscut.agent;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.source.Source;

/**
 * What the parts of an active agent share. Only tasks of {@code access} use the source and journal.
 */
record SourceContext(
    Platform platform,
    ClusterConfig config,
    Hello hello,
    Source source,
    MarkerJournal journal,
    SourceAccess access,
    ClusterProgress progress) {
  HistoryGuard createGuard() {
    return new HistoryGuard(source, journal);
  }
}
