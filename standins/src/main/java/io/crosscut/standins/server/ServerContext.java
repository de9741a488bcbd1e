package io.crosscut.standins.server;

import io.crosscut.standinclient.wire.FrameLoop;
import io.crosscut.standins.log.ClientEvidence;
import io.crosscut.standins.log.CommitLog;
import io.crosscut.standins.service.Service;
import java.util.Map;
import java.util.UUID;

/**
 * What the connections of one server share.
 *
 * @param streamIndexes a concurrent map, which gains the streams that are added to the server
 */
public record ServerContext(
    UUID clusterId,
    int timeline,
    Map<String, Integer> streamIndexes,
    Map<String, Integer> hashedCountsByStream,
    Service service,
    FrameLoop loop,
    CommitThread commitThread,
    CommitLog log,
    ClientEvidence evidence) {}
