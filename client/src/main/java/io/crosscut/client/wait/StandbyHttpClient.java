package io.crosscut.client.wait;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.client.net.AddressSelector;
import io.crosscut.client.net.ClientThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Returns only responses of standbys that the current content of a trust file accepts. Pooled
 * connections and resumed TLS sessions skip the certificate check, so each content gets its own
 * {@link HttpClient}.
 */
final class StandbyHttpClient {
  private final UUID clusterId;
  private final Path trustFile;

  /** Those of every content so far, so that an older file undoes no revocation. */
  private final Set<CRL> revocationLists = new HashSet<>();

  private final HostProxySelector proxySelector = new HostProxySelector();
  private final Map<URI, AddressSelector> selectorsByUri = new ConcurrentHashMap<>();
  private String trustText;
  private HttpClient client;
  private boolean isClientOutdated;

  StandbyHttpClient(UUID clusterId, Path trustFile) throws IOException {
    this.clusterId = clusterId;
    this.trustFile = trustFile;
    trustText = Files.readString(trustFile, ISO_8859_1);
    client = createClient(trustText);
  }

  /** The JDK would resolve the host for each request, even one on a pooled connection. */
  CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest request) {
    AddressSelector selector =
        selectorsByUri.computeIfAbsent(request.uri(), uri -> new AddressSelector(uri.getHost()));
    return selector
        .resolveHost()
        .thenApplyAsync(
            address -> {
              HttpRequest resolved = replaceHost(request, address);
              proxySelector.recordResolution(request.uri(), resolved.uri());
              try {
                return sendResolvedRequest(resolved);
              } catch (CompletionException e) {
                selector.recordFailure(address);
                throw e;
              }
            },
            ClientThreads::executeTask);
  }

  private static HttpRequest replaceHost(HttpRequest request, InetAddress address) {
    URI uri = request.uri();
    String literal = address.getHostAddress();
    String host = literal.contains(":") ? "[" + literal + "]" : literal;
    return HttpRequest.newBuilder(request, (name, value) -> true)
        .uri(
            URI.create(
                uri.toString().replaceFirst(Pattern.quote("//" + uri.getHost()), "//" + host)))
        .build();
  }

  /**
   * Blocks, because {@link HttpClient#sendAsync} completes on the common pool with any executor.
   */
  private HttpResponse<String> sendResolvedRequest(HttpRequest request) {
    HttpClient sender = getCurrentClient();
    HttpResponse<String> response;
    try {
      response = sender.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
    if (!sender.equals(getCurrentClient())) {
      throw new IllegalStateException("trustFile " + trustFile + " changed during the request");
    }
    requireUnexpiredCertificate(response);
    return response;
  }

  /** A certificate can expire after its handshake. A new client then makes a new handshake. */
  private synchronized void requireUnexpiredCertificate(HttpResponse<String> response) {
    try {
      ((X509Certificate) response.sslSession().orElseThrow().getPeerCertificates()[0])
          .checkValidity();
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      isClientOutdated = true;
      throw new IllegalStateException("the standby's certificate is invalid: " + e.getMessage(), e);
    }
  }

  private synchronized HttpClient getCurrentClient() {
    try {
      String currentText = Files.readString(trustFile, ISO_8859_1);
      if (isClientOutdated || !currentText.equals(trustText)) {
        client = createClient(currentText);
        trustText = currentText;
        isClientOutdated = false;
      }
      return client;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpClient createClient(String pemText) throws IOException {
    try {
      return HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(proxySelector)
          .sslContext(StandbyTrustManager.createContext(clusterId, pemText, revocationLists))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot use trustFile "
              + trustFile
              + " ("
              + e.getMessage()
              + "); pass the cluster's tls/trust.pem",
          e);
    }
  }
}
