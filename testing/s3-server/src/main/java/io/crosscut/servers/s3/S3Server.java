package io.crosscut.servers.s3;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.servers.SavedSettings;
import io.crosscut.servers.ServerGroup;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerProgram;
import io.crosscut.servers.ServerUser;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.client.builder.AwsSyncClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

/** MinIO on loopback: one node, or several that share one erasure set. */
public final class S3Server implements ServerGroup, Closeable {
  public static final String REGION = "us-east-1";

  private static final ServerProgram MINIO = new ServerProgram("minio", "minio-server");
  private static final String PROBE_BUCKET = "readiness-probe";
  private static final String PROBE_KEY = "probe";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Path executable;
  private final @Nullable ServerCertificate certificate;
  private final AwsBasicCredentials rootCredentials;
  private final PortReservation ports = new PortReservation();
  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, ServerProcess> processes = new ConcurrentHashMap<>();

  private S3Server(Path directory, int nodeCount, boolean usesTls) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    executable = MINIO.findOrInstall();
    SavedSettings savedSettings = new SavedSettings(directory);
    rootCredentials =
        AwsBasicCredentials.create(
            "root", savedSettings.getOrCreateValue("secret-key", UUID::randomUUID));
    for (int index = 0; index < nodeCount; index++) {
      addresses.add(savedSettings.getOrAllocateAddress("address-" + index, ports));
    }
    Path certificateDirectory = Files.createDirectories(this.directory.resolve("certificates"));
    certificate =
        usesTls
            ? ServerCertificate.createCertificate(certificateDirectory, addresses.getFirst().host())
            : null;
    ServerUser.transferOwnership(this.directory);
  }

  /**
   * Returns a server that accepts requests.
   *
   * @param directory its parents must be searchable by {@link ServerUser}
   */
  public static S3Server startServer(Path directory, boolean usesTls) throws IOException {
    return startNodes(directory, 1, usesTls);
  }

  /**
   * Like {@link #startServer(Path, boolean)}. Four nodes serve reads and writes without any one.
   */
  public static S3Server startNodes(Path directory, int nodeCount, boolean usesTls)
      throws IOException {
    S3Server server = new S3Server(directory, nodeCount, usesTls);
    try {
      server.restartServer();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  public URI getEndpoint() {
    return listEndpoints().getFirst();
  }

  public List<URI> listEndpoints() {
    return addresses.stream()
        .map(address -> URI.create((certificate == null ? "http://" : "https://") + address))
        .toList();
  }

  public AwsCredentials getRootCredentials() {
    return rootCredentials;
  }

  /** Returns the PEM file that clients must trust; null without TLS. */
  public @Nullable Path getCertificateFile() {
    return certificate == null ? null : certificate.file();
  }

  /** Returns that of the first node. */
  public Path getDataDirectory() {
    return getDataDirectory(0);
  }

  /** Returns the newest run of the first node, to kill or pause it. */
  public ServerProcess getProcess() {
    return getProcess(0);
  }

  @Override
  public int getServerCount() {
    return addresses.size();
  }

  @Override
  public Path getDataDirectory(int index) {
    return directory.resolve("data-" + index);
  }

  @Override
  public ServerProcess getProcess(int index) {
    return Objects.requireNonNull(processes.get(index));
  }

  @Override
  public void startServer(int index) throws IOException {
    ServerUser.transferOwnership(Files.createDirectories(getDataDirectory(index)));
    processes.put(
        index,
        ServerProcess.startServer(
            "minio", createCommand(index), directory.resolve("minio-" + index + ".log")));
  }

  /**
   * Kills the nodes that run, starts all on the same data and ports, and waits until they serve.
   */
  public void restartServer() throws IOException {
    killProcesses();
    for (int index = 0; index < addresses.size(); index++) {
      startServer(index);
    }
    for (int index = 0; index < addresses.size(); index++) {
      URI endpoint = listEndpoints().get(index);
      try (S3Client client = createClientBuilder().endpointOverride(endpoint).build();
          StsClient sts =
              configureBuilder(StsClient.builder()).endpointOverride(endpoint).build()) {
        getProcess(index)
            .waitUntilReady(
                () ->
                    addresses.size() == 1
                        ? client.listBuckets().sdkHttpResponse().isSuccessful()
                        : writesToAllDrives(client),
                START_TIMEOUT);
        // MinIO serves the root user before its IAM subsystem accepts other credentials.
        getProcess(index)
            .waitUntilReady(
                () -> sts.assumeRole(request -> request.durationSeconds(900)).credentials() != null,
                START_TIMEOUT);
      }
    }
    if (addresses.size() > 1) {
      try (S3Client client = createClientBuilder().build()) {
        client.deleteBucket(request -> request.bucket(PROBE_BUCKET));
      }
    }
  }

  /**
   * A node serves once it reaches a quorum, but survives the loss of a peer only with all drives.
   */
  private boolean writesToAllDrives(S3Client client) {
    if (client.listBuckets().buckets().stream()
        .noneMatch(bucket -> bucket.name().equals(PROBE_BUCKET))) {
      client.createBucket(request -> request.bucket(PROBE_BUCKET));
    }
    client.putObject(
        request -> request.bucket(PROBE_BUCKET).key(PROBE_KEY), RequestBody.fromString("1"));
    boolean isOnAllDrives = countProbeCopies() == addresses.size();
    client.deleteObject(request -> request.bucket(PROBE_BUCKET).key(PROBE_KEY));
    return isOnAllDrives && countProbeCopies() == 0;
  }

  private long countProbeCopies() {
    return IntStream.range(0, addresses.size())
        .filter(
            index ->
                Files.exists(
                    getDataDirectory(index).resolve(Path.of(PROBE_BUCKET, PROBE_KEY, "xl.meta"))))
        .count();
  }

  /** Returns a builder with the root credentials, which reads nothing from the environment. */
  public S3ClientBuilder createClientBuilder() {
    return configureBuilder(S3Client.builder()).forcePathStyle(true);
  }

  public void createVersionedBucket(String bucket) {
    try (S3Client client = createClientBuilder().build()) {
      client.createBucket(request -> request.bucket(bucket));
      client.putBucketVersioning(
          request ->
              request
                  .bucket(bucket)
                  .versioningConfiguration(
                      versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
    }
  }

  /** Returns temporary credentials that allow only {@code actions}, on {@code bucket}. */
  public AwsCredentials createRestrictedCredentials(String bucket, List<String> actions) {
    return createRestrictedCredentials(bucket, actions, null);
  }

  /** Also denies the reading of keys that start with {@code deniedPrefix}, unless that is null. */
  public AwsCredentials createRestrictedCredentials(
      String bucket, List<String> actions, @Nullable String deniedPrefix) {
    String denial =
        deniedPrefix == null
            ? ""
            : """
            , {"Effect": "Deny", "Action": ["s3:GetObject", "s3:GetObjectVersion"],
              "Resource": ["arn:aws:s3:::%s/%s*"]}
            """
                .formatted(bucket, deniedPrefix);
    String policy =
        """
        {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": ["%s"],
          "Resource": ["arn:aws:s3:::%s", "arn:aws:s3:::%2$s/*"]}%3$s]}
        """
            .formatted(String.join("\", \"", actions), bucket, denial);
    try (StsClient client = configureBuilder(StsClient.builder()).build()) {
      Credentials credentials =
          client
              .assumeRole(request -> request.policy(policy).durationSeconds(86_400))
              .credentials();
      return AwsSessionCredentials.create(
          credentials.accessKeyId(), credentials.secretAccessKey(), credentials.sessionToken());
    }
  }

  /** Writes {@code credentials} in the format of an {@code [[s3]]} table's credentials file. */
  public static Path writeCredentialsFile(Path file, AwsCredentials credentials)
      throws IOException {
    String text =
        "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
            .formatted(credentials.accessKeyId(), credentials.secretAccessKey());
    if (credentials instanceof AwsSessionCredentials session) {
      text += "aws_session_token = " + session.sessionToken() + "\n";
    }
    return Files.writeString(file, text);
  }

  @Override
  public void close() throws IOException {
    killProcesses();
    ports.close();
  }

  private void killProcesses() throws IOException {
    for (ServerProcess process : processes.values()) {
      process.kill();
    }
  }

  private <B extends AwsClientBuilder<B, ?> & AwsSyncClientBuilder<B, ?>> B configureBuilder(
      B builder) {
    Apache5HttpClient.Builder httpClient =
        Apache5HttpClient.builder()
            .proxyConfiguration(
                ProxyConfiguration.builder()
                    .useEnvironmentVariableValues(false)
                    .useSystemPropertyValues(false)
                    .build());
    if (certificate != null) {
      httpClient.tlsTrustManagersProvider(certificate::createTrustManagers);
    }
    return builder
        .endpointOverride(getEndpoint())
        .region(Region.of(REGION))
        .credentialsProvider(StaticCredentialsProvider.create(rootCredentials))
        // The mode "auto", which the environment can select, queries the instance metadata service.
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            configuration -> configuration.defaultProfileFile(ProfileFile.aggregator().build()))
        .httpClientBuilder(httpClient);
  }

  private ProcessBuilder createCommand(int index) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "server",
                "--quiet",
                "--address=" + addresses.get(index),
                "--certs-dir=" + directory.resolve("certificates")));
    for (int node = 0; node < addresses.size(); node++) {
      Path drive = getDataDirectory(node);
      // Every node needs the same list, whether or not a directory exists.
      String path = drive.toUri().getRawPath().replaceFirst("/$", "");
      arguments.add(addresses.size() == 1 ? drive.toString() : listEndpoints().get(node) + path);
    }
    ProcessBuilder command = ServerUser.createCommand(arguments);
    Map<String, String> environment = command.environment();
    environment.keySet().retainAll(List.of("PATH"));
    environment.put("HOME", directory.toString());
    environment.put("MINIO_ROOT_USER", rootCredentials.accessKeyId());
    environment.put("MINIO_ROOT_PASSWORD", rootCredentials.secretAccessKey());
    environment.put("MINIO_BROWSER", "off");
    environment.put("MINIO_UPDATE", "off");
    environment.put("MINIO_CALLHOME_ENABLE", "off");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    // MinIO's setting for test machines, which preallocates less memory.
    environment.put("MINIO_CI_CD", "on");
    // In a container, MinIO does not infer from a loopback address which endpoint is its own.
    environment.put("_MINIO_SERVER_LOCAL", addresses.get(index).toString());
    return command;
  }
}
