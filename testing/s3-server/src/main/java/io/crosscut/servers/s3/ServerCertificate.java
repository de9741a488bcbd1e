package io.crosscut.servers.s3;

import io.crosscut.servers.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** A self-signed certificate for one IP address, in the files that MinIO reads. */
record ServerCertificate(Path file, KeyStore keyStore) {
  private static final String ALIAS = "server";
  private static final String PASSWORD = "test-only";

  static ServerCertificate createCertificate(Path directory, String host) throws IOException {
    Path storeFile = directory.resolve("server.p12");
    Commands.runCommand(
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin/keytool").toString(),
            "-genkeypair",
            "-keyalg",
            "RSA",
            "-alias",
            ALIAS,
            "-dname",
            "CN=" + host,
            "-ext",
            "SAN=ip:" + host,
            "-keystore",
            storeFile.toString(),
            "-storepass",
            PASSWORD),
        Duration.ofMinutes(1));
    try {
      KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
      Path file = directory.resolve("public.crt");
      writePemFile(file, "CERTIFICATE", store.getCertificate(ALIAS).getEncoded());
      writePemFile(
          directory.resolve("private.key"),
          "PRIVATE KEY",
          store.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded());
      return new ServerCertificate(file, store);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + storeFile, e);
    }
  }

  TrustManager[] createTrustManagers() {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(keyStore);
      return factory.getTrustManagers();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot trust " + file, e);
    }
  }

  private static void writePemFile(Path file, String label, byte[] bytes) throws IOException {
    Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes)));
  }
}
