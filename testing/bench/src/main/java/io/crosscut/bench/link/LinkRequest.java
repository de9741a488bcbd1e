package io.crosscut.bench.link;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/**
 * A request on the control address. A null component leaves its setting unchanged.
 *
 * @param resetConnections true to reset every relayed connection and discard its buffered bytes
 */
public record LinkRequest(
    @Nullable Double rttMs,
    @Nullable Double jitterMs,
    @Nullable Double mbitS,
    @Nullable Double bufferMs,
    @Nullable Boolean up,
    @Nullable Boolean resetConnections) {
  public static final LinkRequest NO_CHANGE = new LinkRequest(null, null, null, null, null, null);
  public static final LinkRequest TAKE_DOWN = new LinkRequest(null, null, null, null, false, null);
  public static final LinkRequest BRING_UP = new LinkRequest(null, null, null, null, true, null);
  public static final LinkRequest RESET_CONNECTIONS =
      new LinkRequest(null, null, null, null, null, true);

  /** Returns the request that sets all of {@code settings}. */
  public static LinkRequest fromSettings(LinkSettings settings) {
    return new LinkRequest(
        settings.rttMs(),
        settings.jitterMs(),
        settings.mbitS(),
        settings.bufferMs(),
        settings.up(),
        null);
  }

  public LinkSettings applyTo(LinkSettings settings) {
    return new LinkSettings(
        requireNonNullElse(rttMs, settings.rttMs()),
        requireNonNullElse(jitterMs, settings.jitterMs()),
        requireNonNullElse(mbitS, settings.mbitS()),
        requireNonNullElse(bufferMs, settings.bufferMs()),
        requireNonNullElse(up, settings.up()));
  }
}
