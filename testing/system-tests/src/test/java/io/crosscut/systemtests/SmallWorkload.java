package io.crosscut.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Workload files that two slow cores can run. */
final class SmallWorkload {
  private SmallWorkload() {}

  static Path writeFile(Path directory, int durationS, String schedule) throws IOException {
    return Files.writeString(
        directory.resolve("workload.toml"),
        """
        name = "small"
        seed = 7
        duration_s = %d
        topology = { db_shards = 4, topics = { settlement = 4 }, object_partitions = 2, client_processes = 2 }
        link = { rtt_ms = 80, mbit_s = 100, mtu = 1500 }
        data = { receipt = { dist = "fixed", bytes = 5000 }, row = { dist = "fixed", bytes = 200 } }
        keys = { merchant = { count = 100, zipf = 1.0 } }

        [[chain]]
        name = "payment"
        arrivals = "even"
        rate = 30
        steps = [
          { id = "receipt", op = "object.put", key = "new", data = "receipt" },
          { id = "transfer", op = "db.transfer", count = 2, key = "new", data = "row", refs = "receipt" },
          { id = "settle", op = "queue.publish", topic = "settlement", count = 3, key = "merchant", data = "row", refs = "transfer", handoff = true },
        ]

        [[chain]]
        name = "settlement"
        consume = { topic = "settlement", group = "bank" }
        steps = [
          { id = "mark", op = "db.put", key = "new", data = "row", refs = "trigger" },
          { id = "commit", op = "queue.commit_offset" },
        ]

        [schedule]
        %s
        """
            .formatted(durationS, schedule));
  }
}
