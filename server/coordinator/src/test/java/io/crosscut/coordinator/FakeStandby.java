package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.RequestTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Sends beacons, and keeps each coordinator's latest report. */
final class FakeStandby {
  final Map<String, CoordinatorReport> reports = new ConcurrentHashMap<>();
  long highestEpoch;
  long backupId;
  long overloadedAtEpoch;
  Topology topology = Topology.NONE;

  void start(Platform platform, ClusterConfig config, String name) {
    Map<String, Connection> connections = new TreeMap<>();
    Acceptor.listen(
        platform,
        config.getStandby(name).address(),
        Hello.create(config, Role.STANDBY, name),
        (peer, connection) -> {
          if (peer.role() == Role.AGENT) {
            return Optional.of(_ -> {});
          }
          connections.put(peer.name(), connection);
          connection.send(new TopologyUpdate(topology));
          return Optional.of(
              message -> {
                if (message instanceof TopologyUpdate update) {
                  topology = topology.getNewest(update.topology());
                } else if (message instanceof RequestTopology) {
                  connection.send(new TopologyUpdate(topology));
                } else {
                  reports.put(peer.name(), (CoordinatorReport) message);
                }
              });
        });
    platform
        .loop()
        .scheduleRepeatedly(
            MILLISECONDS.toNanos(50),
            () -> {
              ClockReading reading =
                  new ClockReading(
                      name, platform.clock().getBootId(), platform.clock().getMonotonicNanos());
              connections
                  .values()
                  .forEach(
                      connection ->
                          connection.send(
                              new StandbyBeacon(
                                  reading,
                                  highestEpoch,
                                  topology.timeline(),
                                  topology.epoch(),
                                  List.of(),
                                  backupId,
                                  null,
                                  overloadedAtEpoch)));
            });
  }
}
