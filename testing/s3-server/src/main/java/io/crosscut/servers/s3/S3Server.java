package io.crosscut.servers.s3;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerProgram;
import io.crosscut.servers.ServerUser;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.client.builder.AwsSyncClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

/** One MinIO node on loopback. In a container, MinIO refuses a distributed setup on loopback. */
public final class S3Server implements Closeable {
  public static final String REGION = "us-east-1";

  private static final ServerProgram MINIO = new ServerProgram("minio", "minio-server");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Path executable;
  private final @Nullable ServerCertificate certificate;
  private final AwsBasicCredentials rootCredentials =
      AwsBasicCredentials.create("root", UUID.randomUUID().toString());
  private final PortReservation ports = new PortReservation();
  private final Address address;
  private @Nullable ServerProcess process;

  private S3Server(Path directory, boolean usesTls) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    executable = MINIO.findOrInstall();
    address = ports.allocateAddress();
    Files.createDirectories(getDataDirectory());
    Path certificateDirectory = Files.createDirectories(this.directory.resolve("certificates"));
    certificate =
        usesTls ? ServerCertificate.createCertificate(certificateDirectory, address.host()) : null;
    ServerUser.transferOwnership(this.directory);
  }

  /**
   * Returns a server that accepts requests.
   *
   * @param directory its parents must be searchable by {@link ServerUser}
   */
  public static S3Server startServer(Path directory, boolean usesTls) throws IOException {
    S3Server server = new S3Server(directory, usesTls);
    try {
      server.restartServer();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  public URI getEndpoint() {
    return URI.create((certificate == null ? "http://" : "https://") + address);
  }

  public AwsCredentials getRootCredentials() {
    return rootCredentials;
  }

  /** Returns the PEM file that clients must trust; null without TLS. */
  public @Nullable Path getCertificateFile() {
    return certificate == null ? null : certificate.file();
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the newest run, to kill or pause it. */
  public ServerProcess getProcess() {
    return Objects.requireNonNull(process);
  }

  /**
   * Kills the server if it runs, starts it on the same data and port, and waits until it serves.
   */
  public void restartServer() throws IOException {
    if (process != null) {
      process.kill();
    }
    process = ServerProcess.startServer("minio", createCommand(), directory.resolve("minio.log"));
    try (S3Client client = createClientBuilder().build()) {
      process.waitUntilReady(
          () -> client.listBuckets().sdkHttpResponse().isSuccessful(), START_TIMEOUT);
    }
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
    String policy =
        """
        {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": ["%s"],
          "Resource": ["arn:aws:s3:::%s", "arn:aws:s3:::%2$s/*"]}]}
        """
            .formatted(String.join("\", \"", actions), bucket);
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
    if (process != null) {
      process.close();
    }
    ports.close();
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

  private ProcessBuilder createCommand() {
    ProcessBuilder command =
        ServerUser.createCommand(
            List.of(
                executable.toString(),
                "server",
                "--quiet",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("certificates"),
                getDataDirectory().toString()));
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
    return command;
  }
}
