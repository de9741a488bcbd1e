package io.crosscut.platform;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;

/** Reads the PEM certificates that sign those of an external server. */
public final class CaFiles {
  private CaFiles() {}

  /**
   * Returns a store with the certificates in {@code file}.
   *
   * @throws GeneralSecurityException if {@code file} is absent, is invalid or has no certificate
   */
  public static KeyStore readTrustStore(Path file) throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("the file is empty");
      }
      return store;
    } catch (NoSuchFileException e) {
      throw new CertificateException("the file is absent", e);
    }
  }
}
