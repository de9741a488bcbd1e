package io.crosscut.realservices;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.s3.S3Config;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The three source tables of a cluster of {@link RealServers}. */
record Sources(PostgresConfig database, KafkaConfig queue, S3Config objects) {
  static final String DATABASE = "database";
  static final String QUEUE = "queue";
  static final String OBJECTS = "objects";

  static Sources fromConfig(ClusterConfig config) {
    if (Stream.of(DATABASE, QUEUE, OBJECTS).anyMatch(name -> config.findSource(name).isEmpty())) {
      throw new UsageException(
          "--services real needs a cluster of 'crosscut local up --services real', which has the"
              + " sources database, queue and objects");
    }
    return new Sources(
        config.getSource(DATABASE, PostgresConfig.class),
        config.getSource(QUEUE, KafkaConfig.class),
        config.getSource(OBJECTS, S3Config.class));
  }

  static String joinAddresses(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
