package io.crosscut.protocol.writer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last writer of each agent whose claim a witness has received, stored once a second. Every
 * other witness has the same evidence, so a failure to read or write the file stops nothing.
 */
final class WriterFile {
  /** Each key is a timeline, a slash and the name of an agent. */
  record Content(Map<String, LastWriter> writers) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(WriterFile.class);
  private static final FileFormat FORMAT = new FileFormat("XWRT", 1);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Disk disk;
  private final Path path;
  private final Worker worker;
  private final Map<String, LastWriter> writers = new TreeMap<>();
  private boolean changed;
  private boolean storing;

  WriterFile(Platform platform, Path dataDirectory) {
    disk = platform.disk();
    path = dataDirectory.resolve("writers");
    worker = platform.loop().createWorker("writers");
    try {
      AtomicFiles.readUndamagedValue(disk, path, FORMAT, Content.class)
          .ifPresent(content -> writers.putAll(content.writers()));
    } catch (IOException e) {
      LOGGER.warn("{}; the agents' next claims rebuild it", e.getMessage());
      changed = true;
    }
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::storeChanges);
  }

  @Nullable LastWriter findWriter(Hello agent) {
    return writers.get(formatKey(agent));
  }

  void putWriter(Hello agent, LastWriter writer) {
    LastWriter previous = writers.put(formatKey(agent), writer);
    changed |= previous == null || !previous.hasSameLog(writer);
  }

  private void storeChanges() {
    if (changed && !storing) {
      changed = false;
      storing = true;
      Content content = new Content(new TreeMap<>(writers));
      worker.submit(
          () -> tryWriteContent(content),
          written -> {
            storing = false;
            changed |= !written;
          });
    }
  }

  private boolean tryWriteContent(Content content) {
    try {
      AtomicFiles.writeValue(disk, path, FORMAT, content);
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot store {}: {}", path, e.getMessage());
      return false;
    }
  }

  private static String formatKey(Hello agent) {
    return agent.timeline() + "/" + agent.name();
  }
}
