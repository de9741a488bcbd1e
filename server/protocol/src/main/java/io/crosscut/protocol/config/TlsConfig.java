package io.crosscut.protocol.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [tls]} table.
 *
 * @param directory contains the keys and certificates
 * @param operator the name of the operator whose certificate commands use
 */
public record TlsConfig(@Nullable Path directory, @Nullable String operator) {}
