package io.crosscut.agent;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.source.Source;

/**
 * What the parts of an active agent share. Only tasks of {@code access} use the source and journal.
 *
 * @param knownIntact {@link Source#isKnownIntact} when this process became active
 */
record SourceContext(
    Platform platform,
    ClusterConfig config,
    Hello hello,
    Source source,
    MarkerJournal journal,
    SourceAccess access,
    ClusterProgress progress,
    boolean knownIntact) {
  HistoryGuard createGuard() {
    return new HistoryGuard(source, journal, knownIntact);
  }
}
