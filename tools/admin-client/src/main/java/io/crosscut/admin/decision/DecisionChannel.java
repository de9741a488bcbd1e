package io.crosscut.admin.decision;

import io.crosscut.admin.RequestChannel;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.DecisionReply;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Sends operations to one standby, on the event loop. */
public final class DecisionChannel {
  private final String name;
  private final RequestChannel<Outcome> channel;
  private final LongSupplier backupId;

  /** See {@link DecisionRequest} for {@code backupId}. */
  public DecisionChannel(
      Platform platform, StandbyConfig standby, Hello hello, LongSupplier backupId) {
    this.backupId = backupId;
    name = standby.name();
    channel =
        new RequestChannel<>(
            platform,
            standby,
            hello,
            message ->
                message instanceof DecisionReply(long id, Outcome outcome)
                    ? Optional.of(Map.entry(id, outcome))
                    : Optional.empty());
  }

  String getName() {
    return name;
  }

  /** See {@link RequestChannel#isUnreachable}. */
  boolean isUnreachable() {
    return channel.isUnreachable();
  }

  /** See {@link RequestChannel#isConnected}. */
  boolean isConnected() {
    return channel.isConnected();
  }

  /** Passes the reply to {@code callback}, or {@link Unavailable} if the connection fails first. */
  public void sendOperation(Operation operation, Consumer<Outcome> callback) {
    sendOperation(operation, /* needsForwarding= */ false, callback);
  }

  void sendOperation(Operation operation, boolean needsForwarding, Consumer<Outcome> callback) {
    var _ =
        channel.sendRequest(
            id -> new DecisionRequest(id, operation, backupId.getAsLong(), needsForwarding),
            callback,
            cause -> callback.accept(new Unavailable(cause)));
  }
}
