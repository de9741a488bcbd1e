package io.crosscut.postgres.server;

import io.crosscut.platform.Address;
import io.crosscut.postgres.PostgresConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** Connects to a source's servers, with the TLS, credentials and timeout of its table. */
public final class ServerConnections {
  public static final String APPLICATION_NAME = "crosscut-agent";

  /** A server's shutdown waits this long for a WAL stream whose agent does not answer. */
  static final Duration SENDER_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Overrides what the role's or the server's settings could break. A statement timeout would end
   * the wait for a synchronous replica, and report the commit as successful.
   */
  private static final String SESSION_OPTIONS =
      "-c search_path=pg_catalog -c statement_timeout=0"
          + " -c idle_session_timeout=0 -c default_transaction_read_only=off"
          + " -c client_min_messages=warning -c work_mem=4MB"
          + " -c default_transaction_isolation=read\\ committed";

  private ServerConnections() {}

  public static SqlConnection openSqlConnection(PostgresConfig config, Address address)
      throws IOException {
    return openSqlConnection(config, address, config.getDatabaseName());
  }

  static SqlConnection openSqlConnection(PostgresConfig config, Address address, String database)
      throws IOException {
    return new SqlConnection(openConnection(config, address, database, new Properties()), address);
  }

  public static ReplicationConnection openReplicationConnection(
      PostgresConfig config, Address address) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("replication", "true");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty(
        "options", SESSION_OPTIONS + " -c wal_sender_timeout=" + SENDER_TIMEOUT.toMillis());
    return new ReplicationConnection(
        openConnection(config, address, config.getDatabaseName(), properties), address);
  }

  private static Connection openConnection(
      PostgresConfig config, Address address, String database, Properties properties)
      throws IOException {
    long timeoutMs = config.getTimeout().toMillis();
    String timeoutSeconds = Long.toString(Math.ceilDiv(timeoutMs, 1000));
    properties.setProperty("connectTimeout", timeoutSeconds);
    properties.setProperty("socketTimeout", timeoutSeconds);
    properties.setProperty("sslResponseTimeout", Long.toString(timeoutMs));
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("assumeMinServerVersion", "10");
    properties.setProperty("ApplicationName", APPLICATION_NAME);
    properties.putIfAbsent("options", SESSION_OPTIONS);
    properties.setProperty("user", config.user());
    properties.setProperty("sslmode", config.selectSslMode(address));
    setPath(properties, "sslrootcert", config.sslRootCertificateFile());
    setPath(properties, "sslcert", config.sslCertificateFile());
    setPath(properties, "sslkey", config.sslKeyFile());
    if (config.sslCertificateFile() != null) {
      // The driver would assume that a PEM key is RSA.
      properties.setProperty("pemKeyAlgorithm", readKeyAlgorithm(config.sslCertificateFile()));
    }
    if (config.passwordFile() != null) {
      properties.setProperty("password", readPassword(config.passwordFile()));
    }
    String url =
        "jdbc:postgresql://" + address + "/" + URLEncoder.encode(database, StandardCharsets.UTF_8);
    try {
      Connection connection = new Driver().connect(url, properties);
      if (connection == null) {
        throw new IOException("the PostgreSQL driver does not accept the address " + address);
      }
      connection.setNetworkTimeout(Runnable::run, (int) timeoutMs);
      return connection;
    } catch (SQLException e) {
      throw ServerException.wrapException(address, e);
    }
  }

  /** Returns the first line, without the byte order mark that some editors add. */
  private static String readPassword(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
    } catch (IOException e) {
      throw new IOException("cannot read password_file " + file + ": " + e, e);
    }
  }

  private static String readKeyAlgorithm(Path certificateFile) throws IOException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificate(input)
          .getPublicKey()
          .getAlgorithm();
    } catch (IOException | CertificateException e) {
      throw new IOException("cannot read ssl_certificate_file " + certificateFile + ": " + e, e);
    }
  }

  private static void setPath(Properties properties, String name, @Nullable Path path) {
    if (path != null) {
      properties.setProperty(name, path.toString());
    }
  }
}
