package io.crosscut.protocol.tls;

import io.crosscut.platform.PeerIdentity;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import javax.net.ssl.X509TrustManager;

/** Accepts the unrevoked certificates of one cluster that an authority in trust.pem has signed. */
final class ClusterTrustManager implements X509TrustManager {
  private final UUID clusterId;
  private final PemFile trust;
  private final PKIXParameters parameters;

  ClusterTrustManager(UUID clusterId, PemFile trust) throws GeneralSecurityException {
    this.clusterId = clusterId;
    this.trust = trust;
    parameters =
        new PKIXParameters(
            trust.certificates().stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    // PKIX would ignore a revocation list that is dated ahead of this host's wall clock.
    parameters.setRevocationEnabled(false);
  }

  PeerIdentity verifyCertificate(X509Certificate certificate) throws CertificateException {
    PeerIdentity identity = IdentityUri.readIdentity(certificate);
    String subject = "the certificate of " + identity.role() + " '" + identity.name() + "'";
    if (!identity.clusterId().equals(clusterId)) {
      throw new CertificateException(
          subject + " belongs to cluster_id " + identity.clusterId() + ", not " + clusterId);
    }
    Instant now = Instant.now();
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    if (now.isBefore(notBefore) || now.isAfter(notAfter)) {
      throw new CertificateException(
          subject + " is valid only from " + notBefore + " to " + notAfter);
    }
    try {
      CertPathValidator.getInstance("PKIX")
          .validate(
              CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate)),
              parameters);
    } catch (GeneralSecurityException e) {
      throw new CertificateException(subject + " is not signed by an authority in trust.pem", e);
    }
    if (trust.revocationLists().stream().anyMatch(list -> list.isRevoked(certificate))) {
      throw new CertificateException(subject + " is revoked");
    }
    return identity;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return trust.certificates().toArray(X509Certificate[]::new);
  }
}
