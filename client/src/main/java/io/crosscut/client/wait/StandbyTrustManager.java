package io.crosscut.client.wait;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts only the unrevoked standbys of one cluster. Their certificates name a role, and need not
 * name a host, so this check replaces the check of the host name.
 */
final class StandbyTrustManager extends X509ExtendedTrustManager {
  private static final Pattern PEM_BLOCK =
      Pattern.compile("-----BEGIN (CERTIFICATE|X509 CRL)-----[^-]++-----END \\1-----");

  private final UUID clusterId;
  private final X509TrustManager validator;
  private final List<CRL> revocationLists;

  private StandbyTrustManager(
      UUID clusterId, X509TrustManager validator, List<CRL> revocationLists) {
    this.clusterId = clusterId;
    this.validator = validator;
    this.revocationLists = revocationLists;
  }

  /**
   * Returns a context with the certificates in {@code pemText}, and with {@code revocationLists},
   * to which it adds those in {@code pemText}.
   */
  static SSLContext createContext(UUID clusterId, String pemText, Set<CRL> revocationLists)
      throws IOException, GeneralSecurityException {
    CertificateFactory parser = CertificateFactory.getInstance("X.509");
    KeyStore certificates = KeyStore.getInstance(KeyStore.getDefaultType());
    certificates.load(null);

    for (Matcher block = PEM_BLOCK.matcher(pemText); block.find(); ) {
      InputStream input = new ByteArrayInputStream(block.group().getBytes(ISO_8859_1));
      if (block.group(1).equals("CERTIFICATE")) {
        certificates.setCertificateEntry(
            "authority-" + block.start(), parser.generateCertificate(input));
      } else {
        revocationLists.add(parser.generateCRL(input));
      }
    }
    if (certificates.size() == 0) {
      throw new CertificateException("it contains no certificate");
    }
    TrustManagerFactory validators = TrustManagerFactory.getInstance("PKIX");
    validators.init(certificates);
    X509TrustManager validator = (X509TrustManager) validators.getTrustManagers()[0];
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        null,
        new TrustManager[] {
          new StandbyTrustManager(clusterId, validator, List.copyOf(revocationLists))
        },
        null);
    return context;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validator.checkServerTrusted(chain, authType);
    if (revocationLists.stream().anyMatch(list -> list.isRevoked(chain[0]))) {
      throw new CertificateException("the server's certificate is revoked");
    }
    String prefix = "crosscut://" + clusterId + "/standby/";
    Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
    if (names == null
        || names.stream().noneMatch(name -> String.valueOf(name.get(1)).startsWith(prefix))) {
      throw new CertificateException("the server is not a standby of cluster " + clusterId);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("this trust manager accepts no clients");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
