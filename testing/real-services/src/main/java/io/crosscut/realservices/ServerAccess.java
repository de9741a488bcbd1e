package io.crosscut.realservices;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.UsageException;
import io.crosscut.servers.ServerUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lets the unprivileged user that runs root's servers reach their directories. */
final class ServerAccess {
  private ServerAccess() {}

  /** Makes {@code directory} and its parent, which belong to the run, searchable. */
  static void grantAccess(Path directory) throws IOException {
    Path ownDirectory = Files.createDirectories(directory).toRealPath();
    if (!ServerUser.isRoot()) {
      return;
    }
    Path parent = requireNonNull(ownDirectory.getParent());
    for (Path ancestor = parent.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
      if (!Files.getPosixFilePermissions(ancestor).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        throw new UsageException(
            "root runs the servers as the user nobody, who cannot search "
                + ancestor
                + "; use a --dir outside it, such as one in /tmp");
      }
    }
    for (Path path : List.of(parent, ownDirectory)) {
      Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
      permissions.add(PosixFilePermission.OTHERS_EXECUTE);
      Files.setPosixFilePermissions(path, permissions);
    }
  }
}
