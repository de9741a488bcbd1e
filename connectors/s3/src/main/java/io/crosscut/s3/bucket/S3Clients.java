package io.crosscut.s3.bucket;

import io.crosscut.platform.CaFiles;
import io.crosscut.s3.S3Config;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Creates SDK clients from an {@code [[s3]]} table alone. They use none of the SDK's default
 * providers, so they never query an instance metadata service or an environment's proxy.
 */
final class S3Clients {
  static final int MAX_CONNECTION_COUNT = 128;

  private S3Clients() {}

  /** Returns a client for each endpoint. */
  static List<S3Client> createClients(
      S3Config config, AwsCredentialsProvider credentials, Duration timeout) throws IOException {
    Apache5HttpClient.Builder httpClient =
        Apache5HttpClient.builder()
            .maxConnections(MAX_CONNECTION_COUNT)
            .connectionTimeout(timeout)
            .connectionAcquisitionTimeout(timeout)
            .socketTimeout(timeout)
            .proxyConfiguration(
                ProxyConfiguration.builder()
                    .useEnvironmentVariableValues(false)
                    .useSystemPropertyValues(false)
                    .build());
    TrustManager[] trustManagers =
        config.caFile() == null ? null : readTrustManagers(config.caFile());
    if (trustManagers != null) {
      httpClient.tlsTrustManagersProvider(() -> trustManagers);
    }
    SSLContext tls = createTlsContext(trustManagers);
    // An SDK client closes only the HTTP client that it has built.
    SdkHttpClient.Builder<Apache5HttpClient.Builder> rawHeaderClient =
        defaults -> new RawHeaders(httpClient.buildWithDefaults(defaults), tls, timeout);
    return config.endpoints().stream()
        .map(
            endpoint ->
                S3Client.builder()
                    .endpointOverride(URI.create(endpoint))
                    .forcePathStyle(true)
                    .region(Region.of(config.region()))
                    .credentialsProvider(credentials)
                    .defaultsMode(DefaultsMode.STANDARD)
                    // Not every server accepts trailing checksums. Uploads send Content-MD5.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    // A chunked upload would sign a Content-Encoding, which is also the object's.
                    .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                    .httpClientBuilder(rawHeaderClient)
                    .overrideConfiguration(
                        overrides ->
                            overrides
                                .defaultProfileFile(ProfileFile.aggregator().build())
                                .retryStrategy(AwsRetryStrategy.doNotRetry())
                                .addExecutionInterceptor(new ListingOrder())
                                .addExecutionInterceptor(new ExcludedPrefixes())
                                .addExecutionInterceptor(new RawHeaders.DefaultRemover()))
                    .build())
        .toList();
  }

  /** Returns a client for each endpoint. */
  static List<ObjectClient> createObjectClients(
      S3Config config, AwsCredentialsProvider credentials, Duration timeout) throws IOException {
    SSLContext tls =
        createTlsContext(config.caFile() == null ? null : readTrustManagers(config.caFile()));
    return config.endpoints().stream()
        .map(
            endpoint ->
                new ObjectClient(
                    config,
                    URI.create(endpoint),
                    credentials,
                    RawHeaders.createRawClient(tls, timeout),
                    timeout))
        .toList();
  }

  /** Reads only the static keys of the profile "default", and never quotes the file's content. */
  static AwsCredentials readCredentials(Path file) throws IOException {
    Map<String, String> properties;
    try {
      properties =
          ProfileFile.builder()
              .type(ProfileFile.Type.CREDENTIALS)
              .content(Files.readString(file).replace("\uFEFF", ""))
              .build()
              .profile("default")
              .map(Profile::properties)
              .orElse(Map.of());
    } catch (NoSuchFileException e) {
      throw new IOException("credentials_file " + file + " does not exist", e);
    } catch (IllegalArgumentException | IllegalStateException e) {
      properties = Map.of();
    }
    String keyId = properties.getOrDefault("aws_access_key_id", "");
    String secret = properties.getOrDefault("aws_secret_access_key", "");
    String sessionToken = properties.getOrDefault("aws_session_token", "");
    if (keyId.isEmpty() || secret.isEmpty()) {
      throw new IOException(
          "credentials_file "
              + file
              + " needs a section [default] with aws_access_key_id and aws_secret_access_key");
    }
    return sessionToken.isEmpty()
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, sessionToken);
  }

  private static SSLContext createTlsContext(TrustManager @Nullable [] trustManagers)
      throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot initialize TLS", e);
    }
  }

  private static TrustManager[] readTrustManagers(Path file) throws IOException {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(CaFiles.readTrustStore(file));
      return factory.getTrustManagers();
    } catch (GeneralSecurityException e) {
      throw new IOException("ca_file " + file + " is not a file of PEM certificates", e);
    }
  }
}
