package io.crosscut.standin.service;

import io.crosscut.standinclient.wire.FrameWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A read that runs when {@code signal} has reached {@code minValue}.
 *
 * @param read may have a further condition, which is awaited next
 * @param timeoutRead runs instead after {@code timeoutMs}
 */
public record ConditionalRead(
    Service.Read read,
    ProgressSignal signal,
    long minValue,
    int timeoutMs,
    Service.Read timeoutRead)
    implements Service.Read {
  /** Returns the first condition of {@code read} that is not met, or null if it can run. */
  public static @Nullable ConditionalRead findUnmetCondition(Service.Read read) {
    if (!(read instanceof ConditionalRead conditional)) {
      return null;
    }
    return conditional.signal.hasReached(conditional.minValue)
        ? findUnmetCondition(conditional.read)
        : conditional;
  }

  /** Returns the unconditional read that answers {@code read} now. */
  public static Service.Read selectRead(Service.Read read) {
    if (!(read instanceof ConditionalRead conditional)) {
      return read.selectRead();
    }
    return selectRead(
        conditional.signal.hasReached(conditional.minValue)
            ? conditional.read
            : conditional.timeoutRead);
  }

  @Override
  public void writeReply(FrameWriter reply) throws IOException {
    selectRead(this).writeReply(reply);
  }

  @Override
  public void releaseSnapshot() {
    read.releaseSnapshot();
  }
}
