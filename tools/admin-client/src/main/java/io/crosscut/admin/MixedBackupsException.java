package io.crosscut.admin;

import java.io.IOException;
import java.util.Collection;

/** The configuration names standbys of different backups, and no two of one answer. */
public final class MixedBackupsException extends IOException {
  private static final long serialVersionUID = 1;

  MixedBackupsException(Collection<String> nodeNames) {
    super(
        "the standbys "
            + String.join(", ", nodeNames)
            + " belong to different backups; name those of only one in the [[standby]] tables");
  }
}
