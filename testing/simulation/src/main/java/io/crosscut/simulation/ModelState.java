package io.crosscut.simulation;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The logical state of a source in a sorted map: the reference for snapshots and compaction. */
public final class ModelState implements RecordSink, MutationVisitor {
  /** One record of a base. */
  public record Element(int streamIndex, ByteBuffer mutation) {
    public static Element copyRecord(int streamIndex, byte[] bytes, int offset, int length) {
      return new Element(
          streamIndex, ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
    }
  }

  private static final HexFormat HEX = HexFormat.of();

  private final NavigableMap<String, Element> elements = new TreeMap<>();
  private int streamIndex;

  /** Returns the state in the order of a base. */
  public List<Element> listElements() {
    return List.copyOf(elements.values());
  }

  public void applyElements(List<Element> records) throws IOException {
    for (Element record : records) {
      acceptRecord(record.streamIndex(), record.mutation().array(), 0, record.mutation().limit());
    }
  }

  @Override
  public void acceptRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    putElement(formatKeyName(key), writer -> writer.put(key, value));
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    putElement(formatKeyName(key), writer -> writer.putBlob(key, blob));
  }

  @Override
  public void delete(ByteBuffer key) {
    elements.remove(formatKeyName(key));
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    putElement(formatEntryName(offset), writer -> writer.append(offset, key, value));
  }

  @Override
  public void trim(long startOffset) {
    elements.subMap(formatEntryName(0), formatEntryName(startOffset)).clear();
    if (startOffset > 0) {
      putElement(HEX.toHexDigits(streamIndex) + "1", writer -> writer.trim(startOffset));
    }
  }

  private void putElement(String name, Consumer<MutationWriter> encoder) {
    ByteWriter mutation = new ByteWriter();
    encoder.accept(new MutationWriter(mutation));
    elements.put(name, Element.copyRecord(streamIndex, mutation.getArray(), 0, mutation.getSize()));
  }

  private String formatKeyName(ByteBuffer key) {
    return HEX.toHexDigits(streamIndex) + "0" + StandardCharsets.ISO_8859_1.decode(key.duplicate());
  }

  private String formatEntryName(long offset) {
    return HEX.toHexDigits(streamIndex) + "2" + HEX.toHexDigits(offset);
  }
}
