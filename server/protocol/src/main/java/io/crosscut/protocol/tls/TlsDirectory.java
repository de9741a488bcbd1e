package io.crosscut.protocol.tls;

import io.crosscut.platform.PeerIdentity;
import java.nio.file.Path;

/** The names of the files in {@code tls.directory}. */
public record TlsDirectory(Path path) {
  /** Returns the file with the trusted authorities and their revocations. Every host needs it. */
  public Path getTrustFile() {
    return path.resolve("trust.pem");
  }

  /** Returns the file with the authorities' keys and the issued certificates. No node needs it. */
  public Path getAuthorityFile() {
    return path.resolve("authority.pem");
  }

  /** Returns the file with the key and the certificate of {@code identity}. */
  public Path getKeyFile(PeerIdentity identity) {
    return path.resolve(identity.role() + "." + identity.name() + ".pem");
  }
}
