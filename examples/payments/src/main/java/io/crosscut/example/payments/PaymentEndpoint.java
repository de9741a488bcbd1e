package io.crosscut.example.payments;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.crosscut.client.CausalToken;
import io.crosscut.client.EndedTimelineException;
import io.crosscut.client.UnverifiedImportException;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import tools.jackson.core.JacksonException;

/**
 * The server side of an HTTP hop: imports the request's causal token into a new scope, and exports
 * the scope's token in the reply.
 */
final class PaymentEndpoint implements HttpHandler {
  static final String TOKEN_HEADER = "Crosscut-Token";
  private static final int MAX_BODY_BYTES = 4096;

  private final ClusterFile cluster;
  private final StandinClient services;
  private final PaymentService service;

  PaymentEndpoint(ClusterFile cluster, StandinClient services, PaymentService service) {
    this.cluster = cluster;
    this.services = services;
    this.service = service;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      StandinClient scope = services.createScope();
      Response response = processRequest(exchange, scope);
      byte[] body = (response.message() + "\n").getBytes(UTF_8);
      // A failure carries the token too, because it can reveal a write.
      exchange.getResponseHeaders().set(TOKEN_HEADER, scope.getCausalContext().exportToken());
      exchange.sendResponseHeaders(response.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Response processRequest(HttpExchange exchange, StandinClient scope) throws IOException {
    if (!exchange.getRequestMethod().equals("POST")) {
      return new Response(HTTP_BAD_METHOD, "use POST");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      return new Response(HTTP_ENTITY_TOO_LARGE, "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    List<String> tokens = exchange.getRequestHeaders().getOrDefault(TOKEN_HEADER, List.of());
    if (tokens.isEmpty() && service.requiresToken()) {
      return new Response(HTTP_BAD_REQUEST, "send the causal token in " + TOKEN_HEADER);
    }
    Payment payment;
    try {
      for (String token : tokens) {
        if (CausalToken.parse(token).requireCluster(cluster.getClusterId()).timeline()
            > cluster.getTimeline()) {
          return new Response(
              HTTP_UNAVAILABLE,
              "this service still uses the region from before a failover; restart it with the"
                  + " promoted crosscut.toml, and repeat the request");
        }
        scope.getCausalContext().importToken(token);
      }
      if (service.requiresToken()) {
        CausalToken unused =
            CausalToken.parse(scope.getCausalContext().exportToken()).requireWrites();
      }
      payment = Payment.parseJson(body);
    } catch (EndedTimelineException e) {
      return new Response(HTTP_GONE, "this request paid nothing out: " + e.getMessage());
    } catch (UnverifiedImportException e) {
      return new Response(HTTP_UNAVAILABLE, "try again later: " + e.getMessage());
    } catch (JacksonException | IllegalArgumentException e) {
      return new Response(HTTP_BAD_REQUEST, "invalid request: " + e.getMessage());
    }
    try {
      return service.processPayment(payment, scope);
    } catch (CompletionException
        | UnverifiedImportException
        | IllegalArgumentException
        | JacksonException
        | IOException e) {
      if (e.getCause() instanceof StandinException cause && cause.isTokenForged()) {
        return new Response(HTTP_BAD_REQUEST, "invalid request: " + cause.getMessage());
      }
      return new Response(HTTP_UNAVAILABLE, e + "; repeat the request");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Response(HTTP_UNAVAILABLE, "interrupted; repeat the request");
    }
  }
}
