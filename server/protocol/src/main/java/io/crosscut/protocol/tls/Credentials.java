package io.crosscut.protocol.tls;

import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An immutable reading of one identity's key file and of trust.pem. */
public final class Credentials {
  /** How long before a certificate's expiry nodes and {@code certificates list} warn. */
  public static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(Credentials.class);

  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private static final String REMEDY =
      "copy the current file from the host that has authority.pem, or create it there with"
          + " 'crosscut certificates'";

  private final TlsDirectory directory;
  private final PeerIdentity identity;
  private final LoadedFile loadedKey;
  private final LoadedFile loadedTrust;

  /** The lists of earlier readings that have an entry which {@link #loadedTrust} lacks. */
  private final List<X509CRL> retainedLists;

  private final ClusterTrustManager trustManager;
  private final SslContext clientContext;
  private final SslContext serverContext;

  private Credentials(
      TlsDirectory directory,
      PeerIdentity identity,
      LoadedFile loadedKey,
      LoadedFile loadedTrust,
      List<X509CRL> retainedLists,
      boolean verifiesKey) {
    this.retainedLists = retainedLists;
    this.directory = directory;
    this.identity = identity;
    this.loadedKey = loadedKey;
    this.loadedTrust = loadedTrust;
    PemFile keyFile = loadedKey.content;
    PemFile trustFile = loadedTrust.content;
    if (trustFile.certificates().isEmpty() || !trustFile.keys().isEmpty()) {
      throw new UsageException(
          directory.getTrustFile() + " must contain an authority and no key; " + REMEDY);
    }
    try {
      if (keyFile.keys().size() != 1 || keyFile.certificates().size() != 1) {
        throw new CertificateException("it must contain one key and one certificate");
      }
      PrivateKey key = keyFile.keys().getFirst();
      X509Certificate certificate = keyFile.certificates().getFirst();
      trustManager =
          new ClusterTrustManager(
              identity.clusterId(),
              new PemFile(List.of(), trustFile.certificates(), listRevocationLists()));
      if (verifiesKey) {
        requireUsableKey(key, certificate);
      }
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

  /**
   * Starts to load the native TLS library and to compute the JDK's table for P-256, which take
   * about 100 ms each. A failure recurs, and is reported, when credentials are loaded.
   */
  public static void initializeInBackground() {
    Thread.Builder threads = Thread.ofPlatform().name("tls-loader").daemon();
    threads.start(new FutureTask<>(OpenSsl::isAvailable));
    threads.start(
        new FutureTask<>(
            () -> {
              KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
              generator.initialize(256);
              return generator.generateKeyPair();
            }));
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

  /**
   * Returns the identity in the key file of {@code tls.operator}, without verifying it. Empty if
   * that file is unusable, which {@link #loadOperator} reports.
   */
  public static Optional<PeerIdentity> findOperatorIdentity(ClusterConfig config) {
    Path file =
        new TlsDirectory(config.getTlsDirectory())
            .getKeyFile(
                new PeerIdentity(config.clusterId(), Role.OPERATOR, config.getOperatorName()));
    try {
      List<X509Certificate> certificates = PemFile.read(file, REMEDY).certificates();
      return certificates.isEmpty()
          ? Optional.empty()
          : Optional.of(IdentityUri.readIdentity(certificates.getFirst()))
              .filter(identity -> identity.role() == Role.OPERATOR);
    } catch (UsageException | CertificateException _) {
      return Optional.empty();
    }
  }

  private static Credentials load(ClusterConfig config, Role role, String name) {
    TlsDirectory directory = new TlsDirectory(config.getTlsDirectory());
    PeerIdentity identity = new PeerIdentity(config.clusterId(), role, name);
    return new Credentials(
        directory,
        identity,
        new LoadedFile(directory.getKeyFile(identity)),
        new LoadedFile(directory.getTrustFile()),
        List.of(),
        /* verifiesKey= */ true);
  }

  /**
   * Reads trust.pem again, even if it revokes this key, and keeps every earlier revocation. Returns
   * this object if it is unchanged.
   */
  public Credentials reloadTrust() {
    LoadedFile current = loadedTrust.reloadFile();
    if (current.content.equals(loadedTrust.content)) {
      return this;
    }
    List<X509CRL> omittedLists =
        listRevocationLists().stream()
            .filter(
                list ->
                    !TrustFiles.listMissingEntries(list, current.content.revocationLists())
                        .isEmpty())
            .toList();
    Credentials reloaded =
        new Credentials(
            directory, identity, loadedKey, current, omittedLists, /* verifiesKey= */ false);
    requireCurrentAuthorities(current.content.certificates());
    if (!omittedLists.isEmpty()) {
      LOGGER.error(
          "{} lacks revocations, which this process keeps only until it ends; {}",
          directory.getTrustFile(),
          REMEDY);
    }
    return reloaded;
  }

  private List<X509CRL> listRevocationLists() {
    return Stream.concat(retainedLists.stream(), loadedTrust.content.revocationLists().stream())
        .toList();
  }

  private void requireCurrentAuthorities(List<X509Certificate> authorities) {
    if (!authorities.stream()
        .allMatch(authority -> Issuer.belongsToCluster(authority, identity.clusterId()))) {
      throw new UsageException(
          "%s does not belong to cluster_id %s; %s"
              .formatted(directory.getTrustFile(), identity.clusterId(), REMEDY));
    }
    List<X509Certificate> loaded = loadedTrust.content.certificates();
    if (TrustFiles.lacksNewestAuthority(authorities, loaded)
        || !TrustFiles.listRetiredAuthorities(authorities, loaded).isEmpty()) {
      throw new UsageException(
          directory.getTrustFile()
              + " is older than the file that this process has loaded; "
              + REMEDY);
    }
  }

  /** Reads the key file again. Returns this object if it is unchanged. */
  public Credentials reloadKey() {
    LoadedFile current = loadedKey.reloadFile();
    return current.content.equals(loadedKey.content)
        ? this
        : new Credentials(
            directory, identity, current, loadedTrust, retainedLists, /* verifiesKey= */ true);
  }

  /** Reads both files again, and ignores one that is invalid. The node's connections log those. */
  public Credentials reloadValidFiles() {
    return reloadIfValid(Credentials::reloadTrust).reloadIfValid(Credentials::reloadKey);
  }

  private Credentials reloadIfValid(UnaryOperator<Credentials> reloader) {
    try {
      return reloader.apply(this);
    } catch (UsageException e) {
      LOGGER.debug("keeping the previous credentials: {}", e.getMessage());
      return this;
    }
  }

  public SslHandler createHandler(ByteBufAllocator allocator, boolean isClient) {
    return (isClient ? clientContext : serverContext).newHandler(allocator);
  }

  /** Returns the identity in a peer's certificate, if trust.pem accepts the certificate. */
  public PeerIdentity verifyPeer(X509Certificate certificate) throws CertificateException {
    return trustManager.verifyCertificate(certificate);
  }

  public Instant getExpiry() {
    return loadedKey.content.certificates().getFirst().getNotAfter().toInstant();
  }

  /** Host names are not checked: the dialer compares the certificate's role and name instead. */
  private static SslContext buildContext(
      SslContextBuilder builder, ClusterTrustManager trustManager) throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols(SslProtocols.TLS_v1_3)
        .trustManager(trustManager)
        // The store stays in memory. PKCS12 would derive a key from its empty password, twice.
        .keyStoreType("JKS")
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  private void requireUsableKey(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    PeerIdentity certified = trustManager.verifyCertificate(certificate);
    if (!certified.hasSameName(identity)) {
      throw new CertificateException("its certificate identifies " + certified);
    }
    requireKeyPair(key, certificate);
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

  /** Keeps a file's text, so that polling parses only a changed file. */
  private static final class LoadedFile {
    private final Path file;
    private final String text;
    private final PemFile content;

    LoadedFile(Path file) {
      this.file = file;
      text = PemFile.readText(file, REMEDY);
      content = PemFile.parseFile(file, text, REMEDY);
    }

    LoadedFile reloadFile() {
      return text.equals(PemFile.readText(file, REMEDY)) ? this : new LoadedFile(file);
    }
  }
}
