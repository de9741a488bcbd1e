package io.crosscut.standin.service;

import io.crosscut.standinclient.wire.FrameWriter;
import java.io.IOException;

/**
 * A read that runs when {@code signal} has reached {@code minValue}.
 *
 * @param timeoutRead runs instead after {@code timeoutMs}
 */
public record ConditionalRead(
    Service.Read read,
    ProgressSignal signal,
    long minValue,
    int timeoutMs,
    Service.Read timeoutRead)
    implements Service.Read {
  @Override
  public void writeReply(FrameWriter reply) throws IOException {
    (signal.hasReached(minValue) ? read : timeoutRead).writeReply(reply);
  }
}
