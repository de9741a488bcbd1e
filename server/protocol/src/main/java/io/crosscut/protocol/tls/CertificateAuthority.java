package io.crosscut.protocol.tls;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Names;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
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
import org.jspecify.annotations.Nullable;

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

  /**
   * The unrevoked certificates of each identity, whose key omits the access role. The last one
   * supersedes the others.
   */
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
        authority -> authority.issueKeys(List.of(), null, Duration.ofDays(DEFAULT_VALIDITY_DAYS)));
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
   *
   * @param accessRole that of {@code operatorNames}; null for administrators
   */
  public List<Path> issueKeys(
      List<String> operatorNames, @Nullable AccessRole accessRole, Duration validity)
      throws IOException, GeneralSecurityException {
    List<PeerIdentity> missing = new ArrayList<>();
    for (PeerIdentity identity : listMissingIdentities(operatorNames)) {
      missing.add(
          accessRole != null
                  && identity.role() == Role.OPERATOR
                  && operatorNames.contains(identity.name())
              ? new PeerIdentity(config.clusterId(), Role.OPERATOR, identity.name(), accessRole)
              : addAccessRole(identity));
    }
    if (accessRole != null) {
      for (String name : operatorNames) {
        requireAssignableRole(name, accessRole);
      }
    }
    List<Path> files = new ArrayList<>();
    if (issuers.isEmpty()) {
      files.addAll(addAuthority());
    }
    files.addAll(writeNewKeys(missing, validity));
    return files;
  }

  /** A new role needs a revocation, because the earlier key would keep its own. */
  private void requireAssignableRole(String name, AccessRole accessRole)
      throws GeneralSecurityException {
    PeerIdentity identity = new PeerIdentity(config.clusterId(), Role.OPERATOR, name);
    if (isHost(identity)) {
      throw new UsageException(
          "'%s' is a [[host]], whose key has the role 'host'; choose another name".formatted(name));
    }
    AccessRole presentRole = addAccessRole(identity).accessRole();
    if (issued.containsKey(identity) && presentRole != accessRole) {
      throw new UsageException(
          ("operator '%1$s' has a key with the role '%2$s'; to give it the role '%3$s', first run"
                  + " 'crosscut certificates revoke --name %1$s'")
              .formatted(name, presentRole, accessRole));
    }
  }

  private boolean isHost(PeerIdentity identity) {
    return identity.role() == Role.OPERATOR
        && config.hosts().stream().anyMatch(host -> host.name().equals(identity.name()));
  }

  /** Returns {@code identity} with the access role of its next key. */
  private PeerIdentity addAccessRole(PeerIdentity identity) throws GeneralSecurityException {
    if (isHost(identity)) {
      return new PeerIdentity(config.clusterId(), Role.OPERATOR, identity.name(), AccessRole.HOST);
    }
    List<X509Certificate> certificates = issued.get(identity);
    return certificates == null ? identity : IdentityUri.readIdentity(certificates.getLast());
  }

  private static PeerIdentity readName(X509Certificate certificate)
      throws GeneralSecurityException {
    PeerIdentity identity = IdentityUri.readIdentity(certificate);
    return new PeerIdentity(identity.clusterId(), identity.role(), identity.name());
  }

  /**
   * Replaces the keys of {@code names}, or all keys if it is empty. The old keys stay valid, and
   * the new ones have their access roles.
   */
  public List<Path> rotateKeys(List<String> names, Duration validity)
      throws IOException, GeneralSecurityException {
    requireAuthority();
    // An older authority.pem lists no valid certificate of a key that was renewed since.
    List<PeerIdentity> identities =
        Stream.concat(issued.keySet().stream(), listMissingIdentities(List.of()).stream()).toList();
    List<PeerIdentity> rotated = new ArrayList<>();
    for (PeerIdentity identity :
        names.isEmpty() ? issued.keySet() : findIdentities(names, identities)) {
      rotated.add(addAccessRole(identity));
    }
    return writeNewKeys(rotated, validity);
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
              null,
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
            Stream.of(
                    List.of(config.getOperatorName()),
                    operatorNames,
                    config.hosts().stream().map(HostConfig::name).toList())
                .flatMap(List::stream)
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
    issued.computeIfAbsent(readName(certificate), _ -> new ArrayList<>()).add(certificate);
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
          requireNonNull(issued.get(readName(certificate)))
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
