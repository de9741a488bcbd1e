package io.crosscut.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves GET requests for a fixed set of paths. */
final class ReadOnlyHttpServer implements Closeable {
  /** Answers the requests for one path. An exception becomes status 503 with its message. */
  @FunctionalInterface
  interface Route {
    Response createResponse(String query) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ReadOnlyHttpServer.class);
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d+$");
  private static final Pattern IP_LITERAL =
      Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-f:.]+]");

  private static final int MAX_CONNECTION_COUNT = 64;
  private static final long CONNECTION_TIMEOUT_S = 30;

  private final Map<String, Route> routesByPath;
  private final Set<String> hostNames = new ConcurrentSkipListSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Properties headers = new Properties();
  private final EventLoopGroup loop = NettyTransport.createEventLoopGroup("http-io", 1);

  /** Routes block, and one can outlast its connection. */
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          MAX_CONNECTION_COUNT,
          CONNECTION_TIMEOUT_S,
          SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("http").daemon().factory());

  /**
   * Creates a server that accepts IP literals, localhost and {@code hostName} in the Host header.
   */
  ReadOnlyHttpServer(String hostName, Map<String, Route> routesByPath) throws IOException {
    this.routesByPath = routesByPath;
    hostNames.addAll(List.of("localhost", hostName));
    headers.load(new StringReader(Resources.readText("response-headers.properties")));
  }

  /** Starts serving. It may be called again after an exception. */
  void listen(Address address) throws IOException {
    hostNames.add(address.host());
    ChannelFuture binding =
        NettyTransport.bindServer(
                NettyTransport.createServer(loop, address, MAX_CONNECTION_COUNT),
                address,
                channel -> channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    threads.shutdownNow();
  }

  /** Answers the first request of a connection, and closes it. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends in a closed connection too.
  private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    private boolean hasRequest;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      Future<?> timeout =
          context.executor().schedule(() -> context.close(), CONNECTION_TIMEOUT_S, SECONDS);
      context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (!hasRequest && part instanceof HttpRequest first) {
        hasRequest = true;
        threads.execute(
            () ->
                context
                    .writeAndFlush(encodeResponse(createResponse(first)))
                    .addListener(ChannelFutureListener.CLOSE));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /** The codec omits the body of the response to a HEAD request. */
  private HttpResponse encodeResponse(Response response) {
    ByteBuf body = Unpooled.wrappedBuffer(response.body().getBytes(UTF_8));
    HttpResponse encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.statusCode()), body);
    headers.forEach((name, value) -> encoded.headers().set((String) name, value));
    encoded
        .headers()
        .set("Content-Type", response.contentType())
        .set("Content-Length", body.readableBytes())
        .set("Connection", "close");
    return encoded;
  }

  private Response createResponse(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return Response.ofLine(HTTP_BAD_REQUEST, "malformed HTTP request");
    }
    if (!isKnownHost(request.headers().get("Host", ""))) {
      return Response.ofLine(
          HTTP_FORBIDDEN,
          "unknown Host header; use an IP address, localhost, or the host in this node's address or"
              + " http_address");
    }
    if (!Set.of("GET", "HEAD").contains(request.method().name())) {
      return Response.ofLine(HTTP_BAD_METHOD, "this server is read-only; use GET");
    }
    URI uri;
    try {
      uri = new URI(request.uri());
    } catch (URISyntaxException e) {
      return Response.ofLine(HTTP_BAD_REQUEST, "malformed request target: " + e.getReason());
    }
    Route route = routesByPath.get(requireNonNullElse(uri.getPath(), ""));
    if (route == null) {
      return Response.ofLine(
          HTTP_NOT_FOUND, "unknown path; use one of " + new TreeSet<>(routesByPath.keySet()));
    }
    try {
      return route.createResponse(requireNonNullElse(uri.getQuery(), ""));
    } catch (IOException | UsageException e) {
      return Response.ofLine(HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOGGER.error("cannot answer a request for {}", uri.getPath(), e);
      return Response.ofLine(HTTP_INTERNAL_ERROR, "internal error; see this node's log");
    }
  }

  /** A web page whose own domain resolves to this address (DNS rebinding) sends that domain. */
  private boolean isKnownHost(String hostHeader) {
    String host = PORT_SUFFIX.matcher(hostHeader).replaceFirst("").toLowerCase(Locale.ROOT);
    return hostNames.contains(host) || IP_LITERAL.matcher(host).matches();
  }
}
