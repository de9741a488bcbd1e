package io.crosscut.standin.server;

import io.crosscut.standin.log.ClientEvidence;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.service.Service;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.wire.FrameLoop;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * What the connections of one server share.
 *
 * @param streamIndexes a concurrent map, which gains each stream before the server serves it
 * @param hashedCountsByStream a concurrent map of the configured streams
 * @param sourceNames lists all sources of the present configuration
 * @param directory has all stand-ins of the present configuration
 */
public record ServerContext(
    UUID clusterId,
    int timeline,
    Map<String, Integer> streamIndexes,
    Map<String, Integer> hashedCountsByStream,
    Supplier<List<String>> sourceNames,
    Supplier<ServiceDirectory> directory,
    Service service,
    FrameLoop loop,
    CommitThread commitThread,
    CommitLog log,
    ClientEvidence evidence) {}
