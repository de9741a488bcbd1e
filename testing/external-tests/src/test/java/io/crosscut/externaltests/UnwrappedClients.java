package io.crosscut.externaltests;

import io.crosscut.servers.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Clients without wrappers: a long transaction in each service, DDL, and a compacted topic. */
final class UnwrappedClients implements AutoCloseable {
  /** Partition 0 has the long transaction, and partition 1 the overwritten keys. */
  static final String TOPIC = "balances";

  private final PostgresServer ledger;
  private final Connection longConnection;
  private final Producer<String, String> longProducer;
  private final Producer<String, String> producer;

  /** Opens the long transactions. */
  UnwrappedClients(PostgresServer ledger, Map<String, Object> kafkaSettings) throws Exception {
    this.ledger = ledger;
    ledger.executeSql("CREATE TABLE import (id int PRIMARY KEY)");
    longConnection = ledger.createDataSource(PostgresServer.SUPERUSER).getConnection();
    longConnection.setAutoCommit(false);
    try (Statement statement = longConnection.createStatement()) {
      statement.execute("INSERT INTO import SELECT generate_series(1, 10000)");
    }
    producer = new KafkaProducer<>(kafkaSettings);
    Map<String, Object> settings = new HashMap<>(kafkaSettings);
    settings.put("transactional.id", "import");
    settings.put("transaction.timeout.ms", 900_000);
    longProducer = new KafkaProducer<>(settings);
    longProducer.initTransactions();
    longProducer.beginTransaction();
    longProducer.send(new ProducerRecord<>(TOPIC, 0, "import", "value")).get();
  }

  void commitLongTransactions() throws SQLException {
    longConnection.commit();
    longProducer.commitTransaction();
  }

  /** Returns the record's offset. */
  long overwriteBalance(String value) throws Exception {
    return producer.send(new ProducerRecord<>(TOPIC, 1, "account", value)).get().offset();
  }

  /** The table {@code report} has 100 rows after each commit. */
  Void changeSchemaUntil(BooleanSupplier isStopped) throws Exception {
    ledger.executeSql("CREATE TABLE report AS SELECT generate_series(1, 100) AS id");
    for (int round = 0; !isStopped.getAsBoolean(); round++) {
      ledger.executeSql(
          "ALTER TABLE report ADD COLUMN noise float DEFAULT random()",
          "CREATE INDEX CONCURRENTLY ON report (noise)",
          "BEGIN; TRUNCATE report; INSERT INTO report SELECT generate_series(1, 100); COMMIT",
          "VACUUM FULL report",
          "BEGIN; ALTER TABLE report RENAME TO old_report;"
              + " CREATE TABLE report AS SELECT id FROM old_report; DROP TABLE old_report; COMMIT");
      if (round % 20 == 0) {
        ledger.executeSql(
            "DROP DATABASE IF EXISTS scratch",
            "CREATE DATABASE scratch TEMPLATE template0 STRATEGY file_copy");
      }
      overwriteBalance(Integer.toString(round));
      Thread.sleep(200);
    }
    return null;
  }

  @Override
  public void close() throws SQLException {
    producer.close(Duration.ZERO);
    longProducer.close(Duration.ZERO);
    longConnection.close();
  }
}
