package io.crosscut.connector.audit;

import io.crosscut.connector.source.SourceTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A connector whose restored services {@code crosscut drill} can check. See also {@link
 * RecoverySupport}.
 */
public interface DrillSupport {
  /**
   * Called when {@code directory} contains the cut of this connector's {@code sources}, before
   * {@link io.crosscut.connector.restore.RestoreTarget#completeRestore}.
   */
  CopyInspector inspectCopy(Path directory, List<SourceTopology> sources) throws IOException;
}
