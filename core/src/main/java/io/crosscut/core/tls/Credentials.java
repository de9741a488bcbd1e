package io.crosscut.core.tls;

import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.config.Role;
import io.crosscut.core.platform.PeerIdentity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.SSLException;

/** An immutable reading of one identity's key file and of trust.pem. */
public final class Credentials {
  /** How long before a certificate's expiry nodes and {@code certificates list} warn. */
  public static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private static final String REMEDY =
      "copy the current file from the host that has authority.pem, or create it there with"
          + " 'crosscut certificates'";

  private final TlsDirectory directory;
  private final PeerIdentity identity;
  private final PemFile keyFile;
  private final PemFile trustFile;
  private final ClusterTrustManager trustManager;
  private final SslContext clientContext;
  private final SslContext serverContext;

  private Credentials(
      TlsDirectory directory, PeerIdentity identity, PemFile keyFile, PemFile trustFile) {
    this.directory = directory;
    this.identity = identity;
    this.keyFile = keyFile;
    this.trustFile = trustFile;
    if (trustFile.certificates().isEmpty() || !trustFile.keys().isEmpty()) {
      throw new UsageException(
          directory.getTrustFile() + " must hold an authority and no key; " + REMEDY);
    }
    try {
      if (keyFile.keys().size() != 1 || keyFile.certificates().size() != 1) {
        throw new CertificateException("it must hold one key and one certificate");
      }
      PrivateKey key = keyFile.keys().getFirst();
      X509Certificate certificate = keyFile.certificates().getFirst();
      trustManager = new ClusterTrustManager(identity.clusterId(), trustFile);
      clientContext =
          buildContext(SslContextBuilder.forClient().keyManager(key, certificate), trustManager);
      serverContext =
          buildContext(
              SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE),
              trustManager);
    } catch (GeneralSecurityException | SSLException e) {
      throw createKeyError(e);
    }
  }

  /** Loads the credentials of the node {@code name}, or throws a {@link UsageException}. */
  public static Credentials loadNode(ClusterConfig config, String name) {
    NodeConfig node = config.getNode(name);
    if (node.getRole() == Role.STANDIN) {
      throw new UsageException(
          "'" + name + "' is a [[standin]]; name a coordinator, agent or standby");
    }
    return load(config, node.getRole(), name);
  }

  /** Loads the credentials of {@code tls.operator}, or throws a {@link UsageException}. */
  public static Credentials loadOperator(ClusterConfig config) {
    return load(config, Role.OPERATOR, config.getOperatorName());
  }

  private static Credentials load(ClusterConfig config, Role role, String name) {
    TlsDirectory directory = new TlsDirectory(config.getTlsDirectory());
    PeerIdentity identity = new PeerIdentity(config.clusterId(), role, name);
    return new Credentials(
            directory,
            identity,
            PemFile.read(directory.getKeyFile(identity), REMEDY),
            PemFile.read(directory.getTrustFile(), REMEDY))
        .requireUsableKey();
  }

  /** Reads trust.pem again, even if it revokes this key. Returns this object if it is unchanged. */
  public Credentials reloadTrust() {
    PemFile current = PemFile.read(directory.getTrustFile(), REMEDY);
    return current.equals(trustFile)
        ? this
        : new Credentials(directory, identity, keyFile, current);
  }

  /** Reads the key file again. Returns this object if it is unchanged. */
  public Credentials reloadKey() {
    PemFile current = PemFile.read(directory.getKeyFile(identity), REMEDY);
    return current.equals(keyFile)
        ? this
        : new Credentials(directory, identity, current, trustFile).requireUsableKey();
  }

  public SslHandler createHandler(ByteBufAllocator allocator, boolean isClient) {
    return (isClient ? clientContext : serverContext).newHandler(allocator);
  }

  /** Returns the identity in a peer's certificate, if trust.pem accepts the certificate. */
  public PeerIdentity verifyPeer(X509Certificate certificate) throws CertificateException {
    return trustManager.verifyCertificate(certificate);
  }

  public Instant getExpiry() {
    return keyFile.certificates().getFirst().getNotAfter().toInstant();
  }

  /** Host names are not checked: the dialer compares the certificate's role and name instead. */
  private static SslContext buildContext(
      SslContextBuilder builder, ClusterTrustManager trustManager) throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols(SslProtocols.TLS_v1_3)
        .trustManager(trustManager)
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  private Credentials requireUsableKey() {
    X509Certificate certificate = keyFile.certificates().getFirst();
    try {
      PeerIdentity certified = trustManager.verifyCertificate(certificate);
      if (!certified.equals(identity)) {
        throw new CertificateException("its certificate identifies " + certified);
      }
      requireKeyPair(keyFile.keys().getFirst(), certificate);
      return this;
    } catch (GeneralSecurityException e) {
      throw createKeyError(e);
    }
  }

  private UsageException createKeyError(Exception cause) {
    return new UsageException(
        "cannot use " + directory.getKeyFile(identity) + ": " + cause.getMessage() + "; " + REMEDY,
        cause);
  }

  private static void requireKeyPair(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature algorithm = Signature.getInstance(SIGNATURE_ALGORITHM);
    algorithm.initSign(key);
    byte[] signature = algorithm.sign();
    algorithm.initVerify(certificate);
    if (!algorithm.verify(signature)) {
      throw new CertificateException("its key does not belong to its certificate");
    }
  }
}
