package io.crosscut.standby.wait;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.crosscut.admin.wait.TokenWaiter;
import io.crosscut.client.wait.WaitResult;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection to a {@link WaitServer}, one at a time. */
final class WaitRequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(WaitRequestHandler.class);

  /** Release 1.0.0 asked callers for {@code token_age_ms}, on which no verdict depends now. */
  private static final Pattern TARGET =
      Pattern.compile(
          Pattern.quote(WaitResult.PATH + WaitResult.TOKEN_QUERY)
              + "([^&]*)(?:&token_age_ms=\\d+)?");

  private final TokenWaiter waiter;
  private boolean hasOpenRequest;

  WaitRequestHandler(TokenWaiter waiter) {
    this.waiter = waiter;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    // The answer to a pipelined request could overtake another, and confirm the wrong token.
    // Responses would also queue without limit for a caller that reads none.
    if (hasOpenRequest || !context.channel().isWritable() || request.decoderResult().isFailure()) {
      var _ = context.close();
      return;
    }
    hasOpenRequest = true;
    boolean keepsAlive = HttpUtil.isKeepAlive(request);
    var _ =
        answerRequest(request)
            .exceptionally(
                failure -> {
                  LOGGER.error("cannot evaluate a causal token", failure);
                  return createResponse(
                      HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the standby's log");
                })
            .thenAcceptAsync(
                response -> {
                  hasOpenRequest = false;
                  HttpUtil.setKeepAlive(response, keepsAlive);
                  var _ =
                      context
                          .writeAndFlush(response)
                          .addListener(
                              keepsAlive
                                  ? ChannelFutureListener.CLOSE_ON_FAILURE
                                  : ChannelFutureListener.CLOSE);
                },
                context.executor());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("closing the connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private CompletableFuture<HttpResponse> answerRequest(FullHttpRequest request) {
    Matcher target = TARGET.matcher(request.uri());
    if (request.method().equals(HttpMethod.GET) && target.matches()) {
      return waiter
          .pollTokens(List.of(target.group(1)), WaitResult.POLL_DURATION)
          .thenApply(List::getFirst)
          .thenApply(WaitRequestHandler::encodeResult);
    }
    if (request.method().equals(HttpMethod.POST) && request.uri().equals(WaitResult.PATH)) {
      List<String> tokens = request.content().toString(UTF_8).lines().toList();
      if (!tokens.isEmpty()
          && tokens.size() <= WaitResult.MAX_BATCH_BYTES / WaitResult.MIN_LINE_BYTES) {
        return waiter
            .pollTokens(tokens, WaitResult.POLL_DURATION)
            .thenApply(
                results ->
                    createResponse(
                        HttpResponseStatus.OK,
                        results.stream().map(WaitResult::formatLine).collect(joining("\n"))));
      }
    }
    return CompletableFuture.completedFuture(
        createResponse(
            HttpResponseStatus.BAD_REQUEST,
            "send GET " + WaitResult.PATH + WaitResult.TOKEN_QUERY + "TOKEN"));
  }

  private static HttpResponse encodeResult(WaitResult result) {
    HttpResponse response =
        createResponse(HttpResponseStatus.valueOf(result.state().getHttpStatus()), result.detail());
    response
        .headers()
        .set(WaitResult.EPOCH_HEADER, result.epoch())
        .set(WaitResult.FLAGGED_HEADER, result.flagged());
    return response;
  }

  private static HttpResponse createResponse(HttpResponseStatus status, String text) {
    ByteBuf body = Unpooled.copiedBuffer(text + "\n", UTF_8);
    HttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; charset=utf-8")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }
}
