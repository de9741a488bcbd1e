package example.textlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Keeps each source in NAME.partial, and writes NAME.txt when the restore is complete. */
final class TextLogRestoreTarget implements RestoreTarget {
  static final String FILE_SUFFIX = ".txt";
  private static final String PARTIAL_SUFFIX = ".partial";

  /** The content of a partial file, which each batch replaces atomically. */
  record State(List<String> lines, byte[] progress) {}

  private final Disk disk;
  private final Path directory;
  private final Map<String, Writer> writers = new ConcurrentHashMap<>();

  TextLogRestoreTarget(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  @Override
  public List<String> listSourceNames() throws IOException {
    return disk.listNames(directory).stream()
        .filter(name -> name.endsWith(PARTIAL_SUFFIX))
        .map(name -> name.replace(PARTIAL_SUFFIX, ""))
        .toList();
  }

  @Override
  public SourceWriter openSource(SourceTopology source) {
    return writers.computeIfAbsent(source.name(), this::createWriter);
  }

  @Override
  public List<SourceWriter> listOpenWriters() {
    return List.copyOf(writers.values());
  }

  @Override
  public void deleteSource(String sourceName) throws IOException {
    writers.remove(sourceName);
    disk.delete(createWriter(sourceName).file);
  }

  @Override
  public void completeRestore(ClusterView config) throws IOException {
    for (TextLogConfig log : config.listSources(TextLogConfig.class)) {
      String text =
          createWriter(log.name()).readState().lines.stream()
              .map(line -> line + "\n")
              .collect(Collectors.joining());
      AtomicFiles.replace(disk, directory.resolve(log.file()), UTF_8.encode(text));
    }
  }

  @Override
  public void close() {}

  private Writer createWriter(String sourceName) {
    return new Writer(disk, directory.resolve(sourceName + PARTIAL_SUFFIX));
  }

  private record Writer(Disk disk, Path file) implements SourceWriter {
    State readState() throws IOException {
      return disk.exists(file)
          ? Json.MAPPER.readValue(Files.readAllBytes(file), State.class)
          : new State(List.of(), new byte[0]);
    }

    @Override
    public byte[] readProgress() throws IOException {
      return disk.exists(file) ? readState().progress : null;
    }

    @Override
    public Batch createBatch() {
      return new LineBatch(this);
    }

    @Override
    public BlobWriter createBlob(UUID blobId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void syncRecords() {}

    @Override
    public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
      List<String> lines = readState().lines;
      for (int index = 0; index < lines.size(); index++) {
        TextLogSource.visitLine(index, lines.get(index), visitor);
      }
    }
  }

  private static final class LineBatch implements SourceWriter.Batch, MutationVisitor {
    private final Writer writer;
    private final List<String> lines = new ArrayList<>();

    LineBatch(Writer writer) {
      this.writer = writer;
    }

    @Override
    public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
        throws IOException {
      MutationReader.visitMutations(bytes, offset, length, this);
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) {
      lines.add(UTF_8.decode(value).toString());
    }

    @Override
    public void commitRecords(byte[] progress) throws IOException {
      lines.addAll(0, writer.readState().lines);
      AtomicFiles.replace(
          writer.disk,
          writer.file,
          ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(new State(lines, progress))));
    }

    @Override
    public void put(ByteBuffer key, ByteBuffer value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void delete(ByteBuffer key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void trim(long startOffset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
