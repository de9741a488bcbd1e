package io.crosscut.protocol.tls;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Names;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Issues, rotates and revokes a cluster's certificates. Its state is authority.pem, which may be an
 * older copy, and so is completed from trust.pem and the key files. Each operation returns the
 * files that must be copied to hosts.
 */
public final class CertificateAuthority {
  public static final int DEFAULT_VALIDITY_DAYS = 365;

  /** Work that runs while no other process uses the authority. */
  @FunctionalInterface
  public interface Operation<T> {
    T apply(CertificateAuthority authority) throws IOException, GeneralSecurityException;
  }

  private static final String REMEDY =
      "run this command on the host that has the cluster's authority.pem";

  private final ClusterConfig config;
  private final TlsDirectory directory;

  /** Oldest first. The last one signs new certificates. */
  private final List<Issuer> issuers = new ArrayList<>();

  /** The unrevoked certificates of each identity. The last one supersedes the others. */
  private final Map<PeerIdentity, List<X509Certificate>> issued = new LinkedHashMap<>();

  private PemFile trust = new PemFile(List.of(), List.of(), List.of());

  /** The last lists of the retired authorities, for the processes that meet an older trust.pem. */
  private final List<X509CRL> retiredLists = new ArrayList<>();

  private CertificateAuthority(ClusterConfig config) {
    this.config = config;
    directory = new TlsDirectory(config.getTlsDirectory());
  }

  /** Issues a key to each node and to the operator of {@code config} that has none. */
  public static List<Path> issueMissing(ClusterConfig config) throws IOException {
    return runLocked(
        config,
        authority -> authority.issueKeys(List.of(), Duration.ofDays(DEFAULT_VALIDITY_DAYS)));
  }

  /** Synchronized, because a file lock excludes only other processes. */
  public static synchronized <T> T runLocked(ClusterConfig config, Operation<T> operation)
      throws IOException {
    CertificateAuthority authority = new CertificateAuthority(config);
    PrivateFiles.createDirectories(config.getTlsDirectory());
    try (FileChannel lockFile =
            FileChannel.open(config.getTlsDirectory().resolve(".lock"), WRITE, CREATE);
        var _ = lockFile.lock()) {
      authority.readState();
      return operation.apply(authority);
    } catch (GeneralSecurityException e) {
      throw new UsageException(
          "cannot use "
              + authority.directory.getAuthorityFile()
              + ": "
              + e.getMessage()
              + "; "
              + REMEDY,
          e);
    }
  }

  /**
   * Acts like {@link #issueMissing}, for {@code operatorNames} too. Creates the first authority.
   */
  public List<Path> issueKeys(List<String> operatorNames, Duration validity)
      throws IOException, GeneralSecurityException {
    List<PeerIdentity> missing = listMissingIdentities(operatorNames);
    List<Path> files = new ArrayList<>();
    if (issuers.isEmpty()) {
      files.addAll(addAuthority());
    }
    files.addAll(writeNewKeys(missing, validity));
    return files;
  }

  /** Replaces the keys of {@code names}, or all keys if it is empty. The old keys stay valid. */
  public List<Path> rotateKeys(List<String> names, Duration validity)
      throws IOException, GeneralSecurityException {
    requireAuthority();
    // An older authority.pem lists no valid certificate of a key that was renewed since.
    List<PeerIdentity> identities =
        Stream.concat(issued.keySet().stream(), listMissingIdentities(List.of()).stream()).toList();
    return writeNewKeys(
        names.isEmpty() ? List.copyOf(issued.keySet()) : findIdentities(names, identities),
        validity);
  }

  /** Adds a trusted authority, which signs all later certificates. */
  public List<Path> addAuthority() throws IOException, GeneralSecurityException {
    issuers.add(Issuer.create(config.clusterId()));
    return writeState();
  }

  /** Revokes the superseded certificates, and removes each older authority that then has none. */
  public List<Path> retireSuperseded() throws IOException, GeneralSecurityException {
    requireAuthority();
    List<X509Certificate> revoked = new ArrayList<>();
    for (List<X509Certificate> certificates : issued.values()) {
      while (certificates.size() > 1) {
        revoked.add(certificates.removeFirst());
      }
    }
    revokeCertificates(revoked);
    for (Issuer issuer : List.copyOf(issuers.subList(0, issuers.size() - 1))) {
      if (streamIssuedCertificates().noneMatch(issuer::hasIssued)) {
        issuers.remove(issuer);
        retiredLists.add(issuer.revocationList());
      }
    }
    return writeState();
  }

  /** Revokes every certificate of {@code names}, and deletes their key files. */
  public List<Path> revokeKeys(List<String> names) throws IOException, GeneralSecurityException {
    requireAuthority();
    List<X509Certificate> revoked = new ArrayList<>();
    for (PeerIdentity identity : findIdentities(names, issued.keySet())) {
      revoked.addAll(issued.remove(identity));
      Files.deleteIfExists(directory.getKeyFile(identity));
    }
    revokeCertificates(revoked);
    return writeState();
  }

  /** Lists the authorities, the unrevoked certificates, and the identities that lack one. */
  public List<CertificateStatus> listCertificates() {
    List<CertificateStatus> statuses = new ArrayList<>();
    addStatuses(
        statuses, "authority", "authority", issuers.stream().map(Issuer::certificate).toList());
    issued.forEach(
        (identity, certificates) ->
            addStatuses(statuses, identity.role().toString(), identity.name(), certificates));
    for (PeerIdentity identity : listMissingIdentities(List.of())) {
      statuses.add(
          new CertificateStatus(
              identity.role().toString(),
              identity.name(),
              CertificateStatus.State.MISSING,
              null,
              null));
    }
    return statuses;
  }

  private static void addStatuses(
      List<CertificateStatus> statuses,
      String role,
      String name,
      List<X509Certificate> certificates) {
    for (X509Certificate certificate : certificates) {
      statuses.add(
          CertificateStatus.create(
              role, name, certificate, !certificate.equals(certificates.getLast())));
    }
  }

  private List<PeerIdentity> listMissingIdentities(List<String> operatorNames) {
    return Stream.concat(
            config.listNodes().stream()
                .filter(node -> node.getRole() != Role.STANDIN)
                .map(node -> new PeerIdentity(config.clusterId(), node.getRole(), node.name())),
            Stream.concat(Stream.of(config.getOperatorName()), operatorNames.stream())
                .map(
                    name ->
                        new PeerIdentity(
                            config.clusterId(), Role.OPERATOR, Names.requireValid(name))))
        .distinct()
        .filter(identity -> !issued.containsKey(identity))
        .toList();
  }

  private static List<PeerIdentity> findIdentities(
      List<String> names, Collection<PeerIdentity> identities) {
    List<String> knownNames = identities.stream().map(PeerIdentity::name).toList();
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new UsageException(
            "no certificate has the name '" + name + "'; use one of " + knownNames);
      }
    }
    return identities.stream().filter(identity -> names.contains(identity.name())).toList();
  }

  private Stream<X509Certificate> streamIssuedCertificates() {
    return issued.values().stream().flatMap(List::stream);
  }

  private void requireAuthority() {
    if (issuers.isEmpty()) {
      throw new UsageException(
          directory.path()
              + " contains no certificates; check tls.directory, or run 'crosscut certificates"
              + " issue'");
    }
  }

  /** Only a standby's certificate names a host, so a check of the host also checks the role. */
  private List<String> listWaitHosts(PeerIdentity identity) {
    return config.standbys().stream()
        .filter(node -> identity.role() == Role.STANDBY && node.name().equals(identity.name()))
        .flatMap(node -> Stream.ofNullable(node.waitAddress()))
        .map(address -> address.host().replaceAll("^\\[|]$", ""))
        .toList();
  }

  /** Records the certificates before it writes their keys, so that every key can be revoked. */
  private List<Path> writeNewKeys(Collection<PeerIdentity> identities, Duration validity)
      throws IOException, GeneralSecurityException {
    Map<Path, PemFile> keyFiles = new LinkedHashMap<>();
    for (PeerIdentity identity : identities) {
      PemFile keyFile = issuers.getLast().issueKey(identity, listWaitHosts(identity), validity);
      recordCertificate(keyFile.certificates().getFirst());
      keyFiles.put(directory.getKeyFile(identity), keyFile);
    }
    List<Path> files = new ArrayList<>(writeState());
    for (Map.Entry<Path, PemFile> keyFile : keyFiles.entrySet()) {
      Path file = keyFile.getKey();
      keyFile.getValue().write(file, Files.exists(file) ? file : directory.getTrustFile());
      files.add(file);
    }
    return files;
  }

  private void recordCertificate(X509Certificate certificate) throws GeneralSecurityException {
    issued
        .computeIfAbsent(IdentityUri.readIdentity(certificate), _ -> new ArrayList<>())
        .add(certificate);
  }

  private void revokeCertificates(List<X509Certificate> revoked) throws GeneralSecurityException {
    for (int index = 0; index < issuers.size(); index++) {
      issuers.set(index, issuers.get(index).revokeCertificates(revoked));
    }
  }

  /** The file's first certificates are the authorities', in the order of their keys. */
  private void readState() throws IOException, GeneralSecurityException {
    if (!Files.exists(directory.getAuthorityFile()) && !Files.exists(directory.getTrustFile())) {
      return;
    }
    PemFile state = PemFile.read(directory.getAuthorityFile(), REMEDY);
    int issuerCount = state.keys().size();
    List<X509Certificate> certificates = state.certificates();
    if (issuerCount == 0
        || state.revocationLists().size() != issuerCount
        || certificates.size() < issuerCount) {
      throw new GeneralSecurityException("it is incomplete");
    }
    for (int index = 0; index < issuerCount; index++) {
      issuers.add(
          new Issuer(
              state.keys().get(index),
              certificates.get(index),
              state.revocationLists().get(index)));
    }
    if (!Issuer.belongsToCluster(issuers.getLast().certificate(), config.clusterId())) {
      throw new GeneralSecurityException("it does not belong to cluster_id " + config.clusterId());
    }
    if (Files.exists(directory.getTrustFile())) {
      mergeTrustFile();
    }
    for (X509Certificate certificate : certificates.subList(issuerCount, certificates.size())) {
      if (trust.revocationLists().stream().noneMatch(list -> list.isRevoked(certificate))) {
        recordCertificate(certificate);
      }
    }
    try (DirectoryStream<Path> keyFiles = Files.newDirectoryStream(directory.path(), "*.*.pem")) {
      for (Path keyFile : keyFiles) {
        try {
          mergeKeyFile(keyFile);
        } catch (UsageException | GeneralSecurityException unusableKeyFile) {
          // A damaged key file must not prevent the rotation that replaces it.
        }
      }
    }
  }

  /** Adopts an unrevoked certificate that was issued after an older copy of authority.pem. */
  private void mergeKeyFile(Path keyFile) throws GeneralSecurityException {
    for (X509Certificate certificate : PemFile.read(keyFile, REMEDY).certificates()) {
      for (Issuer issuer : issuers) {
        if (issuer.hasIssued(certificate)
            && !issuer.revocationList().isRevoked(certificate)
            && streamIssuedCertificates().noneMatch(certificate::equals)) {
          certificate.verify(issuer.certificate().getPublicKey());
          recordCertificate(certificate);
          requireNonNull(issued.get(IdentityUri.readIdentity(certificate)))
              .sort(Comparator.comparing(X509Certificate::getNotBefore));
        }
      }
    }
  }

  /** Adopts the revocations and retirements that an older copy of authority.pem lacks. */
  private void mergeTrustFile() throws GeneralSecurityException {
    trust = PemFile.read(directory.getTrustFile(), "copy it from one of the cluster's hosts");
    if (TrustFiles.lacksNewestAuthority(listAuthorities(), trust.certificates())) {
      throw new UsageException(
          directory.getAuthorityFile()
              + " lacks the newest authority in trust.pem; use the current copy. If that is lost,"
              + " move both files away, run 'crosscut certificates issue', and copy trust.pem and"
              + " the new keys to every host");
    }
    List<X509Certificate> retired =
        TrustFiles.listRetiredAuthorities(listAuthorities(), trust.certificates());
    issuers.removeIf(issuer -> retired.contains(issuer.certificate()));
    retiredLists.addAll(trust.revocationLists());
    for (int index = 0; index < issuers.size(); index++) {
      Issuer issuer = issuers.get(index).addRevocations(trust.revocationLists());
      issuers.set(index, issuer);
      retiredLists.removeIf(
          list ->
              list.getIssuerX500Principal().equals(issuer.certificate().getSubjectX500Principal()));
    }
  }

  private List<X509Certificate> listAuthorities() {
    return issuers.stream().map(Issuer::certificate).toList();
  }

  /** Returns trust.pem if it has changed. */
  private List<Path> writeState() throws IOException, GeneralSecurityException {
    List<X509CRL> lists = issuers.stream().map(Issuer::revocationList).toList();
    new PemFile(
            issuers.stream().map(Issuer::key).toList(),
            Stream.concat(listAuthorities().stream(), streamIssuedCertificates()).toList(),
            lists)
        .write(directory.getAuthorityFile(), directory.getAuthorityFile());
    if (trust.keys().isEmpty()
        && trust.certificates().equals(listAuthorities())
        && lists.stream()
            .allMatch(
                list -> TrustFiles.listMissingEntries(list, trust.revocationLists()).isEmpty())) {
      return List.of();
    }
    trust =
        new PemFile(
            List.of(),
            listAuthorities(),
            Stream.concat(retiredLists.stream(), lists.stream()).toList());
    trust.write(directory.getTrustFile(), directory.getTrustFile());
    return List.of(directory.getTrustFile());
  }
}
