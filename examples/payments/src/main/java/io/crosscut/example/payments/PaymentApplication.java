package io.crosscut.example.payments;

import com.sun.net.httpserver.HttpServer;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import tools.jackson.core.JacksonException;

/** Runs the checkout service or the payout service on a loopback port. */
public final class PaymentApplication {
  private static final String USAGE =
      "Arguments: payout CONFIG_FILE PORT, or checkout CONFIG_FILE PORT PAYOUT_URL";
  private static final int THREAD_COUNT = 64;

  private PaymentApplication() {}

  public static void main(String[] arguments) {
    try {
      System.out.println(
          "Listening on http://127.0.0.1:" + startServer(arguments).getAddress().getPort());
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      System.err.println(e.getMessage() + "\n" + USAGE);
      System.exit(2);
    }
  }

  private static HttpServer startServer(String[] arguments) throws IOException {
    boolean isPayout = arguments.length == 3 && arguments[0].equals("payout");
    boolean isCheckout = arguments.length == 4 && arguments[0].equals("checkout");
    if (!isPayout && !isCheckout) {
      throw new IllegalArgumentException("invalid arguments " + List.of(arguments));
    }
    ClusterFile cluster = new ClusterFile(Path.of(arguments[1]));
    StandinClient services = cluster.createServiceClient();
    PaymentService service =
        isPayout
            ? new PayoutService(cluster.createSavedCutClient(), new SimulatedBank())
            : new CheckoutService(URI.create(arguments[3]));
    int port = Integer.parseInt(arguments[2]);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", new PaymentEndpoint(cluster, services, service));
    server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
    server.start();
    return server;
  }
}
