package io.crosscut.externalclient;

import java.util.function.Predicate;

/**
 * Logs that are either all backed up or not at all, such as a topic's partitions. A client cannot
 * tell which.
 *
 * @param id equal for all writes to these logs
 * @param ownDependencies may reject a dependency on these logs, but must accept no other
 */
public record WriteDestination(long id, Predicate<ExternalDependency> ownDependencies) {}
