package io.crosscut.platform;

import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses, so that a simulation can replace it.
 *
 * @param random cryptographically strong in production, because it generates the epoch key
 */
public record Platform(
    Clock clock, EventLoop loop, Network network, Disk disk, RandomGenerator random) {}
