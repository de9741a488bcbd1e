package io.crosscut.admin;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.Denied;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Sends queries to one standby from any thread. */
public final class StandbyClient {
  private final EventLoop loop;
  private final StandbyConfig config;
  private final RequestChannel<Answer> channel;
  private final LongSupplier backupId;
  private final Supplier<Optional<PromotionHistory>> promotions;

  /**
   * Call this on the event loop of {@code platform}. See {@link Request} for {@code backupId} and
   * {@code promotions}.
   */
  StandbyClient(
      Platform platform,
      StandbyConfig config,
      Hello hello,
      LongSupplier backupId,
      Supplier<Optional<PromotionHistory>> promotions) {
    this.promotions = promotions;
    this.backupId = backupId;
    this.loop = platform.loop();
    this.config = config;
    channel =
        new RequestChannel<>(
            platform,
            config,
            hello,
            message ->
                message instanceof Reply(long id, Answer answer)
                    ? Optional.of(Map.entry(id, answer))
                    : Optional.empty());
  }

  /** Creates a client from a thread other than the event loop. */
  static StandbyClient connect(
      Platform platform,
      StandbyConfig config,
      Hello hello,
      LongSupplier backupId,
      Supplier<Optional<PromotionHistory>> promotions) {
    return CompletableFuture.supplyAsync(
            () -> new StandbyClient(platform, config, hello, backupId, promotions), platform.loop())
        .join();
  }

  public String getName() {
    return config.name();
  }

  /** See {@link RequestChannel#hasConnection}. */
  boolean hasConnection() {
    return channel.hasConnection();
  }

  /**
   * Returns the answer. Fails with an IOException if the node is unreachable or too slow, and with
   * a {@link UsageException} if the key's role does not permit the query.
   */
  public <T extends Answer> CompletableFuture<T> sendQuery(
      Query query, Class<T> answerType, Duration timeout) {
    return sendQuery(query, backupId.getAsLong(), answerType, timeout);
  }

  <T extends Answer> CompletableFuture<T> sendQuery(
      Query query, long queryBackupId, Class<T> answerType, Duration timeout) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Consumer<String> failureCallback =
        cause ->
            answer.completeExceptionally(
                new IOException(config.name() + " at " + config.address() + ": " + cause));
    loop.execute(
        () -> {
          long requestId =
              channel.sendRequest(
                  id -> new Request(id, query, queryBackupId, promotions.get().orElse(null)),
                  answer::complete,
                  failureCallback);
          loop.schedule(
              timeout.toNanos(),
              () ->
                  channel.failRequest(requestId, "no answer within " + timeout.toMillis() + " ms"));
        });
    return answer.thenApply(
        received -> {
          if (received instanceof Denied(String reason)) {
            throw new UsageException(reason);
          }
          return answerType.cast(received);
        });
  }
}
