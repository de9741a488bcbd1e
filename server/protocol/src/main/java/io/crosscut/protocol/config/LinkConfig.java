package io.crosscut.protocol.config;

import io.crosscut.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [link]} table: the emulator that relays each standby's {@code link_address}.
 *
 * @param mbitS the bandwidth that all connections share, in each direction
 */
public record LinkConfig(
    String name, Address controlAddress, double rttMs, @Nullable Double jitterMs, double mbitS) {}
