package io.crosscut.systemtests.fuzz;

import static io.crosscut.systemtests.fuzz.Fuzzer.fuzzDecoder;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Message;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.transport.WireCodec;
import io.crosscut.standin.log.LogBlock;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.systemtests.formats.EncodedTypes;
import io.crosscut.systemtests.formats.Release1ValuesTest;
import io.crosscut.systemtests.formats.Release1ValuesTest.OldValue;
import io.crosscut.systemtests.fuzz.Fuzzer.Sample;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the decoders of byte arrays. No checksum precedes them here, unless it is their own. */
class DecoderFuzzTest {
  /** Recovery treats any other {@link IOException} as a failing disk, and stops the node. */
  private static boolean isCodecRefusal(Exception failure) {
    return failure instanceof CorruptDataException || failure instanceof UnsupportedFormatException;
  }

  /**
   * Any input can look like CBOR, and the parser's classes exceed the fuzzer's allocation limit.
   */
  @BeforeAll
  static void loadConverter() throws IOException {
    for (OldValue value : Release1ValuesTest.listValues()) {
      var _ = value.decodeValue(value.oldBytes());
    }
  }

  static List<Class<?>> listBinaryTypes() {
    return EncodedTypes.ROOTS;
  }

  @Test
  void fuzzValuesOfRelease1() {
    List<OldValue> values = Release1ValuesTest.listValues();
    fuzzDecoder(
        "values of release 1.0.0",
        600,
        DecoderFuzzTest::isCodecRefusal,
        random -> {
          OldValue value = values.get(random.nextInt(values.size()));
          return new Sample(value.oldBytes(), value::decodeValue);
        });
  }

  @ParameterizedTest
  @MethodSource("listBinaryTypes")
  void fuzzBinaryRecords(Class<?> type) {
    fuzzDecoder(
        type.getSimpleName(),
        100,
        DecoderFuzzTest::isCodecRefusal,
        random -> createBinarySample(type, random));
  }

  private static <T> Sample createBinarySample(Class<T> type, RandomGenerator random)
      throws IOException {
    T value = new RecordGenerator(random).createValue(type);
    byte[] encoded = BinaryCodec.encode(value, type);
    assertThat(BinaryCodec.decode(encoded, type)).usingRecursiveComparison().isEqualTo(value);
    return new Sample(encoded, input -> BinaryCodec.decode(input, type));
  }

  @Test
  void fuzzMessages() {
    fuzzDecoder(
        "messages",
        600,
        DecoderFuzzTest::isCodecRefusal,
        random -> {
          Message message = new RecordGenerator(random).createValue(ProtocolMessage.class);
          ByteBuf encoded =
              WireCodec.joinBodies(
                  List.of(
                      BinaryCodec.encodeFields((ProtocolMessage) message, ProtocolMessage.class)),
                  ByteBufAllocator.DEFAULT);
          byte[] body = ByteBufUtil.getBytes(encoded.skipBytes(Integer.BYTES));
          encoded.release();
          assertThat(WireCodec.decodeBody(Unpooled.wrappedBuffer(body), ProtocolMessage.class))
              .usingRecursiveComparison()
              .isEqualTo(message);
          return new Sample(
              body,
              input -> WireCodec.decodeBody(Unpooled.wrappedBuffer(input), ProtocolMessage.class));
        });
  }

  @Test
  void fuzzFrames() {
    fuzzDecoder(
        "frames",
        200,
        DecoderFuzzTest::isCodecRefusal,
        random -> {
          RecordGenerator generator = new RecordGenerator(random);
          byte[] content = Arrays.copyOf(createMutations(random), random.nextInt(1, 500));
          Frame frame =
              Frames.encode(
                  generator.createValue(SequenceId.class),
                  generator.createValue(FrameSetId.class),
                  0,
                  content,
                  content.length);
          return new Sample(
              BinaryCodec.encode(frame, Frame.class),
              input ->
                  assertThat(Frames.decode(BinaryCodec.decode(input, Frame.class)))
                      .isEqualTo(content));
        });
  }

  @Test
  void fuzzManifests() {
    fuzzDecoder(
        "manifests",
        200,
        DecoderFuzzTest::isCodecRefusal,
        random ->
            new Sample(
                BinaryCodec.encode(
                    new RecordGenerator(random).createValue(DeltaManifest.class),
                    DeltaManifest.class),
                input ->
                    assertThat(
                            BinaryCodec.decode(input, DeltaManifest.class)
                                .listFrameCounts()
                                .values())
                        .allMatch(count -> count > 0)));
  }

  @Test
  void fuzzIntervalSets() {
    fuzzDecoder(
        "interval sets",
        50,
        DecoderFuzzTest::isCodecRefusal,
        random ->
            new Sample(
                BinaryCodec.encode(
                    new RecordGenerator(random).createValue(IntervalSet.class), IntervalSet.class),
                input -> {
                  IntervalSet set = BinaryCodec.decode(input, IntervalSet.class);
                  assertThat(
                          set.listRanges().stream()
                              .map(range -> IntervalSet.ofRange(range.first(), range.last()))
                              .reduce(IntervalSet.EMPTY, IntervalSet::unite))
                      .isEqualTo(set);
                }));
  }

  @Test
  void fuzzRecordBatches() {
    fuzzDecoder(
        "record batches",
        200,
        CorruptDataException.class,
        random -> {
          ByteWriter batch = new ByteWriter();
          for (int streamIndex = 0; streamIndex < 2; streamIndex++) {
            byte[] mutations = createMutations(random);
            RecordBatch.appendRecord(batch, streamIndex, mutations, 0, mutations.length);
          }
          return new Sample(
              copyBytes(batch),
              input -> RecordBatch.readRecords(input, new StreamChains(new long[0])::addRecord));
        });
  }

  @Test
  void fuzzMutations() {
    fuzzDecoder(
        "mutations",
        1000,
        CorruptDataException.class,
        random ->
            new Sample(
                createMutations(random),
                input ->
                    BlobExtent.findReferences(
                        input,
                        0,
                        input.length,
                        blob -> {
                          assertThat(blob.size()).isNotNegative();
                          assertThat(new BlobExtent(blob.id(), blob.size()).getChunkCount())
                              .isNotNegative();
                        })));
  }

  @Test
  void fuzzLogBlocks() {
    fuzzDecoder(
        "log blocks",
        200,
        CorruptDataException.class,
        random -> {
          ByteWriter block =
              new ByteWriter().writeLong(1).writeVarLong(0).writeLong(2).writeVarLong(3);
          block
              .writeLong(random.nextLong())
              .writeVarLong(5)
              .writeVarLong(1)
              .writeVarLong(0)
              .writeSized(ByteBuffer.wrap(createMutations(random)));
          return new Sample(
              copyBytes(block),
              input ->
                  LogBlock.visitRecords(
                      0,
                      input,
                      record ->
                          MutationReader.visitMutations(
                              record.bytes(),
                              record.offset(),
                              record.length(),
                              new MutationWriter(new ByteWriter()))));
        });
  }

  @Test
  void fuzzStoredValues() {
    fuzzDecoder(
        "stored values",
        20,
        CorruptDataException.class,
        random -> {
          byte[] value = new byte[1 + 3 * Long.BYTES + BlobReference.SHA256_BYTES];
          value[0] = random.nextBoolean() ? StoredValue.INLINE_TAG : StoredValue.BLOB_TAG;
          return new Sample(
              value,
              input ->
                  assertThat(StoredValue.decode(input).computeSha256())
                      .hasSize(BlobReference.SHA256_BYTES));
        });
  }

  @Test
  void fuzzCausalTokens() {
    fuzzDecoder(
        "causal tokens",
        200,
        InvalidTokenException.class,
        random -> {
          CausalToken token = new RecordGenerator(random).createValue(CausalToken.class);
          return new Sample(
              token.encode().getBytes(ISO_8859_1),
              input ->
                  assertThat(CausalToken.parse(new String(input, ISO_8859_1))).isEqualTo(token));
        });
  }

  private static byte[] createMutations(RandomGenerator random) {
    ByteWriter output = new ByteWriter();
    MutationWriter writer = new MutationWriter(output);
    ByteBuffer field = ByteBuffer.allocate(random.nextInt(5));
    writer.put(field, field);
    writer.putBlob(field, new RecordGenerator(random).createValue(BlobReference.class));
    writer.delete(field);
    writer.append(random.nextInt(1000), field, field);
    writer.trim(random.nextInt(1000));
    return copyBytes(output);
  }

  private static byte[] copyBytes(ByteWriter writer) {
    return Arrays.copyOf(writer.getArray(), writer.getSize());
  }
}
