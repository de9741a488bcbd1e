package io.crosscut.protocol.tls;

import io.crosscut.platform.PeerIdentity;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralNamesBuilder;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One authority key, which signs X.509 certificates and its revocation list. */
record Issuer(PrivateKey key, X509Certificate certificate, X509CRL revocationList) {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** A new certificate is valid on a host whose wall clock is behind by up to this much. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  static Issuer create(UUID clusterId) throws GeneralSecurityException, IOException {
    KeyPair keyPair = generateKeyPair();
    // Certificates and revocation lists refer to their authority by name, so each has its own.
    X500Principal name =
        new X500Principal("CN=Crosscut authority " + UUID.randomUUID() + ",O=" + clusterId);
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keyPair.getPublic(), Instant.now().plus(VALIDITY))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
            .addExtension(
                Extension.subjectKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()));
    PrivateKey key = keyPair.getPrivate();
    return new Issuer(
        key,
        signCertificate(builder, key),
        signRevocationList(new JcaX509v2CRLBuilder(name, Date.from(Instant.now())), key));
  }

  static boolean belongsToCluster(X509Certificate authority, UUID clusterId) {
    return authority.getSubjectX500Principal().getName().endsWith(",O=" + clusterId);
  }

  boolean hasIssued(X509Certificate issued) {
    return issued.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  /**
   * Returns a new key and its certificate, which expires no later than this authority.
   *
   * @param hosts the names or IP addresses that a general HTTPS client compares with its URL
   */
  PemFile issueKey(PeerIdentity identity, List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    KeyPair keyPair = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                new X500Principal(
                    "CN="
                        + identity.name()
                        + ",OU="
                        + identity.role()
                        + ",O="
                        + identity.clusterId()),
                keyPair.getPublic(),
                Collections.min(
                    List.of(Instant.now().plus(validity), certificate.getNotAfter().toInstant())))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(Extension.subjectAlternativeName, false, listNames(identity, hosts))
            // Strict verifiers, such as that of Python 3.13, require both key identifiers.
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    return new PemFile(
        List.of(keyPair.getPrivate()), List.of(signCertificate(builder, key)), List.of());
  }

  /** Returns this authority with those of {@code certificates} that it has issued revoked. */
  Issuer revokeCertificates(List<X509Certificate> certificates) throws GeneralSecurityException {
    Date now = Date.from(Instant.now());
    X509v2CRLBuilder builder = new JcaX509v2CRLBuilder(revocationList).setThisUpdate(now);
    certificates.stream()
        .filter(this::hasIssued)
        .forEach(
            revoked -> builder.addCRLEntry(revoked.getSerialNumber(), now, CRLReason.unspecified));
    return new Issuer(key, certificate, signRevocationList(builder, key));
  }

  /** Returns this authority with the entries of those of {@code lists} that it has signed. */
  Issuer addRevocations(List<X509CRL> lists) throws GeneralSecurityException {
    List<X509CRLEntry> missingEntries = new ArrayList<>();
    for (X509CRL list : lists) {
      if (list.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())) {
        list.verify(certificate.getPublicKey());
        missingEntries.addAll(TrustFiles.listMissingEntries(list, List.of(revocationList)));
      }
    }
    if (missingEntries.isEmpty()) {
      return this;
    }
    X509v2CRLBuilder builder =
        new JcaX509v2CRLBuilder(revocationList).setThisUpdate(Date.from(Instant.now()));
    for (X509CRLEntry entry : missingEntries) {
      builder.addCRLEntry(
          entry.getSerialNumber(), entry.getRevocationDate(), CRLReason.unspecified);
    }
    return new Issuer(key, certificate, signRevocationList(builder, key));
  }

  private static GeneralNames listNames(PeerIdentity identity, List<String> hosts) {
    GeneralNamesBuilder names =
        new GeneralNamesBuilder()
            .addName(
                new GeneralName(
                    GeneralName.uniformResourceIdentifier, IdentityUri.formatIdentity(identity)));
    for (String host : hosts) {
      names.addName(
          IPAddress.isValid(host)
              ? new GeneralName(GeneralName.iPAddress, host)
              : new GeneralName(GeneralName.dNSName, host));
    }
    return names.build();
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Instant expiry) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(SERIAL_NUMBER_BITS, RANDOM).setBit(SERIAL_NUMBER_BITS - 1),
        Date.from(Instant.now().minus(BACKDATING)),
        Date.from(expiry),
        subject,
        publicKey);
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    return new JcaX509CertificateConverter().getCertificate(builder.build(createSigner(key)));
  }

  private static X509CRL signRevocationList(X509v2CRLBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    return new JcaX509CRLConverter().getCRL(builder.build(createSigner(key)));
  }

  private static ContentSigner createSigner(PrivateKey key) throws GeneralSecurityException {
    try {
      return new JcaContentSignerBuilder(Credentials.SIGNATURE_ALGORITHM).build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
