package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConnector;
import io.crosscut.standin.StandinSource;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Asynchronous replication of one source with no common cut: it tails the log, compresses it and
 * sends it through the link on its own connection. The receiver only appends to a file, so it adds
 * no lag, and every complete record that arrives is restored.
 */
final class SeparateCopy implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int BLOB_CHUNK = -1;

  /** No marker is ever placed, so every record precedes that of the first epoch. */
  private static final long FIRST_EPOCH = 1;

  private final StandinSource source;
  private final Duration pollInterval;
  private final Path receivedFile;
  private final Socket senderSocket;
  private final Socket receiverSocket;
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final Future<?> sender;
  private final Future<?> receiver;
  private volatile boolean isLost;
  private volatile boolean stopsAtEndOfLog;

  /**
   * Connects to the first standby's link address; {@code listener} must listen at that standby's
   * address.
   */
  SeparateCopy(
      ClusterConfig config,
      String standinName,
      ServerSocket listener,
      Duration pollInterval,
      Path receivedFile)
      throws Exception {
    this.pollInterval = pollInterval;
    this.receivedFile = receivedFile;
    source =
        new StandinConnector()
            .createSource(() -> config, standinName, new SystemClock(), new SystemDisk());
    CrosscutProcess.waitUntil(standinName + " has published its log", source::isReady);
    SourceTopology definition = config.getSource(standinName).toSourceTopology();
    source.followTopology(
        new CommittedSource(
            definition,
            Collections.nCopies(definition.streams().size(), FIRST_EPOCH),
            config.sources().stream().map(SourceConfig::toSourceTopology).toList(),
            false));
    source.admitStreams(definition.streams().size(), FIRST_EPOCH);
    source.confirmHistory();
    Address linkAddress = config.standbys().getFirst().getAddressFromPrimary();
    senderSocket = new Socket(linkAddress.host(), linkAddress.port());
    senderSocket.setTcpNoDelay(true);
    receiverSocket = listener.accept();
    sender = threads.submit(this::sendLog);
    receiver = threads.submit(() -> Files.copy(receiverSocket.getInputStream(), receivedFile));
  }

  /** Stops the sender at once. Bytes that it has written still arrive, as after SIGKILL. */
  void loseSender() throws IOException {
    isLost = true;
    senderSocket.shutdownOutput();
  }

  /** Lets the sender finish the log, to which nothing may be added any more. */
  void stopAtEndOfLog() {
    stopsAtEndOfLog = true;
  }

  /** Waits for the end of the connection, and writes what has arrived to {@code writer}. */
  void restoreTo(SourceWriter writer) throws Exception {
    sender.get();
    receiver.get();
    Map<UUID, SourceWriter.BlobWriter> openBlobs = new HashMap<>();
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(
                LZ4BlockInputStream.newBuilder()
                    .build(
                        new BufferedInputStream(
                            Files.newInputStream(receivedFile), BUFFER_BYTES))))) {
      byte[] bytes = new byte[RecordSink.MAX_RECORD_BYTES];
      while (true) {
        int streamIndex = input.readInt();
        int length = input.readInt();
        input.readFully(bytes, 0, length);
        if (streamIndex == BLOB_CHUNK) {
          UUID blobId = new UUID(input.readLong(), input.readLong());
          if (!openBlobs.containsKey(blobId)) {
            openBlobs.put(blobId, writer.createBlob(blobId));
          }
          openBlobs.get(blobId).writeChunk(input.readLong(), ByteBuffer.wrap(bytes, 0, length));
        } else {
          for (SourceWriter.BlobWriter blob : openBlobs.values()) {
            try (blob) {
              blob.syncBlob();
            }
          }
          openBlobs.clear();
          try (SourceWriter.Batch batch = writer.createBatch()) {
            batch.acceptRecord(streamIndex, bytes, 0, length);
            batch.commitRecords(new byte[0]);
          }
        }
      }
    } catch (EOFException _) {
      // The copy ends here, possibly within a record.
      writer.syncRecords();
      for (SourceWriter.BlobWriter blob : openBlobs.values()) {
        blob.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    isLost = true;
    senderSocket.close();
    receiverSocket.close();
    threads.close();
    source.close();
  }

  private Void sendLog() throws IOException {

    SourceCursor cursor = source.openCursor(null);
    try {
      DataOutputStream output =
          new DataOutputStream(
              new BufferedOutputStream(
                  new LZ4BlockOutputStream(
                      senderSocket.getOutputStream(),
                      BUFFER_BYTES,
                      LZ4Factory.fastestInstance().fastCompressor(),
                      XXHashFactory.fastestInstance().newStreamingHash32(0x9747b28c).asChecksum(),
                      true),
                  BUFFER_BYTES));
      while (!isLost) {
        boolean isLastPass = stopsAtEndOfLog;
        AtomicLong readBytes = new AtomicLong();
        cursor.readOpenEpoch(
            FIRST_EPOCH,
            MAX_READ_BYTES,
            (streamIndex, bytes, offset, length) -> {
              MutationReader.visitMutations(bytes, offset, length, new BlobSender(output));
              output.writeInt(streamIndex);
              output.writeInt(length);
              output.write(bytes, offset, length);
              readBytes.addAndGet(length);
            });
        output.flush();
        if (readBytes.get() == 0 && isLastPass) {
          senderSocket.shutdownOutput();
          break;
        } else if (readBytes.get() < MAX_READ_BYTES / 2) {
          LockSupport.parkNanos(pollInterval.toNanos());
        }
      }
    } catch (IOException e) {
      if (!isLost) {
        throw e;
      }
    }
    return null;
  }

  /** Sends each blob ahead of the record that refers to it. */
  private final class BlobSender implements MutationVisitor {
    private final DataOutputStream output;

    BlobSender(DataOutputStream output) {
      this.output = output;
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
      for (long offset = 0; offset < blob.size(); offset += MAX_READ_BYTES) {
        byte[] chunk = new byte[(int) Math.min(MAX_READ_BYTES, blob.size() - offset)];
        assertThat(source.readBlob(blob.id(), offset, ByteBuffer.wrap(chunk))).isTrue();
        output.writeInt(BLOB_CHUNK);
        output.writeInt(chunk.length);
        output.write(chunk);
        output.writeLong(blob.id().getMostSignificantBits());
        output.writeLong(blob.id().getLeastSignificantBits());
        output.writeLong(offset);
      }
    }

    @Override
    public void put(ByteBuffer key, ByteBuffer value) {}

    @Override
    public void delete(ByteBuffer key) {}

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) {}

    @Override
    public void trim(long startOffset) {}
  }
}
