package io.crosscut.agent.election;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a diverged source has now.
 *
 * @param rebuild present if {@code crosscut restore --source} has written the data in place of the
 *     newest generation
 */
public record SourceContent(boolean isEmpty, @Nullable RebuildOrigin rebuild) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceContent.class);

  /**
   * Runs on the source thread. Returns null unless the source is diverged and answers. A failure
   * must not delay the election, which the report of the break needs.
   */
  static @Nullable SourceContent readContent(SourceContext context, SourceHistory history) {
    if (context.access().getDivergence().isEmpty()
        && history.state() != SourceHistory.State.DIVERGED) {
      return null;
    }
    try {
      ContentInspection inspection = context.source().getContentInspection();
      return inspection == null
          ? new SourceContent(/* isEmpty= */ false, null)
          : new SourceContent(
              inspection.isEmpty(),
              inspection
                  .findRebuildOrigin()
                  .filter(
                      origin ->
                          origin.replacesGeneration(
                              history.timeline(), history.getCurrentSequence().generation()))
                  .orElse(null));
    } catch (IOException | RuntimeException e) {
      SourceAdapter.rethrowIfFatal(e);
      LOGGER.debug("cannot inspect the content of {}: {}", history.getName(), e.toString());
      return null;
    }
  }
}
