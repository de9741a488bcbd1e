import com.google.protobuf.*;
import com.google.protobuf.Descriptors.*;
import io.crosscut.core.CoreMessages;
import io.crosscut.core.CoreStored;
import io.crosscut.core.frame.*;
import io.crosscut.core.protocol.*;
import io.crosscut.core.protocol.ShippingProtocol.*;
import io.crosscut.core.source.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.lang.Enum;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.*;
import org.agrona.concurrent.UnsafeBuffer;
import sbe.*;

/** Times record -> reused buffer -> record with the candidate {@code arguments[0]}. */
public class CodecBenchmark {
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final com.sun.management.OperatingSystemMXBean SYSTEM = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  static final byte[] BUFFER = new byte[300_000];
  static volatile Object sink;

  interface Candidate {
    int encode(Object value) throws Exception;
    Object decode(byte[] bytes, Class<?> type) throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    Random random = new Random(1);
    List<ClockReading> clocks = new ArrayList<>();
    for (int index = 0; index < 3; index++) clocks.add(new ClockReading("standby-" + index, new UUID(random.nextLong(), random.nextLong()), 86_400_000_000_000L + index));
    EpochRecord epoch = new EpochRecord(864_000, 1_800_000_000_000_000L, 12, clocks);
    long[] positions = new long[10], fingerprints = new long[10], chains = new long[10];
    for (int index = 0; index < 10; index++) { positions[index] = 1L << 38; fingerprints[index] = random.nextLong(); chains[index] = random.nextLong(); }
    byte[] payload = new byte[256 << 10];
    random.nextBytes(payload);
    Object[] values = {
      new AgentReport(AgentState.SHIPPING, "", 864_000, 864_000, 0, 80_000_000, 1L << 40, null, List.of(), List.of()),
      epoch,
      new DeltaManifest(new MarkerEntry(1, new Marker(863_999, positions, fingerprints), epoch, 1_800_000_000_001_000L, 0L), random.nextLong(), 12, 3000, List.of(new BlobExtent(new UUID(random.nextLong(), random.nextLong()), 5 << 20)), random.nextLong(), chains, new DeltaManifest.Context(12, 863_997, false), null),
      new Frame(new SequenceId("database-0", 1, 1, 0), FrameSetId.forRecords(864_000, random.nextLong()), 3, Compression.LZ4, 400_000, random.nextInt(), payload)};
    long startNanos = THREADS.getCurrentThreadCpuTime();
    Candidate candidate = switch (arguments[0]) {
      case "positional" -> new Positional();
      case "binding" -> new Binding();
      case "generated" -> new Generated();
      case "dynamic" -> new Dynamic();
      default -> new Sbe();
    };
    byte[][] encoded = new byte[4][];
    Object[] decoded = new Object[4];
    for (int index = 0; index < 4; index++) {
      encoded[index] = Arrays.copyOf(BUFFER, 0);
      int length = candidate.encode(values[index]);
      encoded[index] = Arrays.copyOf(BUFFER, length);
      decoded[index] = candidate.decode(encoded[index], values[index].getClass());
    }
    StringBuilder line = new StringBuilder(String.format("%-10s first_ms %4d", arguments[0], (THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000));
    long processNanos = SYSTEM.getProcessCpuTime();
    for (int round = 0; round < 20_000; round++) for (int index = 0; index < 3; index++) { candidate.encode(values[index]); sink = candidate.decode(encoded[index], values[index].getClass()); }
    line.append(String.format(" warm_up_process_ms %4d", (SYSTEM.getProcessCpuTime() - processNanos) / 1_000_000));
    for (int pass = 0; pass < 2; pass++) for (int index = 0; index < 4; index++) {
      int count = index == 3 ? 10_000 : 200_000;
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
      startNanos = THREADS.getCurrentThreadCpuTime();
      for (int round = 0; round < count; round++) { candidate.encode(values[index]); sink = candidate.decode(encoded[index], values[index].getClass()); }
      if (pass == 1) line.append(String.format(" | %s ns %6d alloc %6d bytes %6d", values[index].getClass().getSimpleName(), (THREADS.getCurrentThreadCpuTime() - startNanos) / count, (THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes) / count, encoded[index].length));
    }
    Positional reference = new Positional();
    for (int index = 0; index < 4; index++) {
      byte[] expected = io.crosscut.core.codec.Cbor.encode(values[index]);
      if (!Arrays.equals(expected, io.crosscut.core.codec.Cbor.encode(decoded[index]))) throw new AssertionError("value " + index + " differs");
    }
    System.out.println(line);
  }

  @SuppressWarnings("unchecked")
  static class Positional implements Candidate {
    public int encode(Object value) { var output = io.crosscut.core.codec.BinaryCodec.encodeFields(value, (Class<Object>) value.getClass()); output.copyTo(ByteBuffer.wrap(BUFFER)); return (int) output.getSize(); }
    public Object decode(byte[] bytes, Class<?> type) throws Exception { return io.crosscut.core.codec.BinaryCodec.decode(bytes, type); }
  }

  @SuppressWarnings("unchecked")
  static class Binding implements Candidate {
    public int encode(Object value) { var output = io.crosscut.platform.codec.BinaryCodec.encodeFields(value, (Class<Object>) value.getClass()); output.copyTo(ByteBuffer.wrap(BUFFER)); return (int) output.getSize(); }
    public Object decode(byte[] bytes, Class<?> type) throws Exception { return io.crosscut.platform.codec.BinaryCodec.decode(bytes, type); }
  }

  static ByteString toBytes(UUID id) { return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(16).putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits()).array()); }
  static UUID toUuid(ByteString bytes) { ByteBuffer buffer = bytes.asReadOnlyByteBuffer(); return new UUID(buffer.getLong(), buffer.getLong()); }
  static int writeMessage(com.google.protobuf.Message message) throws Exception { CodedOutputStream output = CodedOutputStream.newInstance(BUFFER); message.writeTo(output); return output.getTotalBytesWritten(); }
  /** Aliasing saves the second copy of a payload. */
  static CodedInputStream openInput(byte[] bytes) { CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput(); input.enableAliasing(true); return input; }
  static long[] toLongs(List<Long> list) { long[] array = new long[list.size()]; for (int index = 0; index < array.length; index++) array[index] = list.get(index); return array; }

  /** protoc's classes, and hand-written mappers. */
  static class Generated implements Candidate {
    static CoreStored.EpochRecord.Builder toProto(EpochRecord r) {
      var b = CoreStored.EpochRecord.newBuilder().setEpoch(r.epoch()).setOpenedAtMicros(r.openedAtMicros()).setTopologyEpoch(r.topologyEpoch());
      for (ClockReading c : r.standbyClocks()) b.addStandbyClocks(CoreStored.ClockReading.newBuilder().setNode(c.node()).setBootId(toBytes(c.bootId())).setMonotonicNanos(c.monotonicNanos()));
      return b;
    }
    static EpochRecord fromProto(CoreStored.EpochRecord p) {
      List<ClockReading> clocks = new ArrayList<>();
      for (var c : p.getStandbyClocksList()) clocks.add(new ClockReading(c.getNode(), toUuid(c.getBootId()), c.getMonotonicNanos()));
      return new EpochRecord(p.getEpoch(), p.getOpenedAtMicros(), p.getTopologyEpoch(), clocks);
    }
    public int encode(Object value) throws Exception {
      if (value instanceof AgentReport r) return writeMessage(CoreMessages.AgentReport.newBuilder().setStateValue(r.state().ordinal() + 1).setDetail(r.detail()).setMarkerEpoch(r.markerEpoch()).setSendingEpoch(r.sendingEpoch()).setUnopenedEpoch(r.unopenedEpoch()).setRoundTripNanos(r.roundTripNanos()).setSentBytes(r.sentBytes()).addAllSealRequestIds(r.sealRequestIds()).build());
      if (value instanceof EpochRecord r) return writeMessage(toProto(r).build());
      if (value instanceof DeltaManifest m) {
        MarkerEntry e = m.markerEntry();
        var marker = CoreStored.Marker.newBuilder().setEpoch(e.getEpoch());
        for (long v : e.marker().positions()) marker.addPositions(v);
        for (long v : e.marker().fingerprints()) marker.addFingerprints(v);
        var b = CoreStored.DeltaManifest.newBuilder().setMarkerEntry(CoreStored.MarkerEntry.newBuilder().setGeneration(e.generation()).setMarker(marker).setNextEpoch(toProto(e.nextEpoch())).setPlacedBeforeMicros(e.placedBeforeMicros()).setAgeMarginNanos(e.ageMarginNanos())).setSession(m.session()).setRecordFrameCount(m.recordFrameCount()).setRecordCount(m.recordCount()).setPreviousChain(m.previousChain()).setContext(CoreStored.DeltaManifestContext.newBuilder().setTopologyEpoch(m.context().topologyEpoch()).setSavedEpoch(m.context().savedEpoch()).setSealed(m.context().sealed()));
        for (BlobExtent blob : m.blobs()) b.addBlobs(CoreStored.BlobExtent.newBuilder().setId(toBytes(blob.id())).setSize(blob.size()));
        for (long v : m.chains()) b.addChains(v);
        return writeMessage(b.build());
      }
      Frame f = (Frame) value;
      return writeMessage(CoreStored.Frame.newBuilder().setSequence(CoreStored.SequenceId.newBuilder().setSource(f.sequence().source()).setTimeline(f.sequence().timeline()).setGeneration(f.sequence().generation()).setBaseEpoch(f.sequence().baseEpoch())).setSet(CoreStored.FrameSetId.newBuilder().setKindValue(f.set().kind().ordinal() + 1).setHigh(f.set().high()).setLow(f.set().low())).setIndex(f.index()).setCompressionValue(f.compression().ordinal() + 1).setContentBytes(f.contentBytes()).setChecksum(f.checksum()).setPayload(UnsafeByteOperations.unsafeWrap(f.payload())).build());
    }
    public Object decode(byte[] bytes, Class<?> type) throws Exception {
      if (type == AgentReport.class) { var p = CoreMessages.AgentReport.parseFrom(bytes); return new AgentReport(AgentState.values()[p.getStateValue() - 1], p.getDetail(), p.getMarkerEpoch(), p.getSendingEpoch(), p.getUnopenedEpoch(), p.getRoundTripNanos(), p.getSentBytes(), null, p.getSealRequestIdsList(), new ArrayList<>()); }
      if (type == EpochRecord.class) return fromProto(CoreStored.EpochRecord.parseFrom(bytes));
      if (type == DeltaManifest.class) {
        var p = CoreStored.DeltaManifest.parseFrom(bytes);
        var e = p.getMarkerEntry();
        List<BlobExtent> blobs = new ArrayList<>();
        for (var blob : p.getBlobsList()) blobs.add(new BlobExtent(toUuid(blob.getId()), blob.getSize()));
        return new DeltaManifest(new MarkerEntry(e.getGeneration(), new Marker(e.getMarker().getEpoch(), toLongs(e.getMarker().getPositionsList()), toLongs(e.getMarker().getFingerprintsList())), fromProto(e.getNextEpoch()), e.getPlacedBeforeMicros(), e.getAgeMarginNanos()), p.getSession(), p.getRecordFrameCount(), p.getRecordCount(), blobs, p.getPreviousChain(), toLongs(p.getChainsList()), new DeltaManifest.Context(p.getContext().getTopologyEpoch(), p.getContext().getSavedEpoch(), p.getContext().getSealed()), null);
      }
      var p = CoreStored.Frame.parseFrom(openInput(bytes));
      return new Frame(new SequenceId(p.getSequence().getSource(), p.getSequence().getTimeline(), p.getSequence().getGeneration(), p.getSequence().getBaseEpoch()), new FrameSetId(FrameSetId.Kind.values()[p.getSet().getKindValue() - 1], p.getSet().getHigh(), p.getSet().getLow()), p.getIndex(), Compression.values()[p.getCompressionValue() - 1], p.getContentBytes(), p.getChecksum(), p.getPayload().toByteArray());
    }
  }

  /** A generic binding through the library's DynamicMessage. */
  static class Dynamic implements Candidate {
    record Plan(Method[] accessors, Type[] types, Constructor<?> constructor) {}
    final Map<Class<?>, Plan> plans = new HashMap<>();
    final Map<Class<?>, Descriptor> roots = new HashMap<>();
    Dynamic() throws Exception {
      var files = DescriptorProtos.FileDescriptorSet.parseFrom(ClassLoader.getSystemResourceAsStream("META-INF/crosscut-schema.binpb"));
      FileDescriptor stored = FileDescriptor.buildFrom(files.getFile(0), new FileDescriptor[0]);
      roots.put(AgentReport.class, FileDescriptor.buildFrom(files.getFile(1), new FileDescriptor[] {stored}).findMessageTypeByName("AgentReport"));
      for (Class<?> type : List.of(EpochRecord.class, DeltaManifest.class, Frame.class)) roots.put(type, stored.findMessageTypeByName(type.getSimpleName()));
    }
    Plan getPlan(Class<?> type) throws Exception {
      Plan plan = plans.get(type);
      if (plan == null) {
        RecordComponent[] components = type.getRecordComponents();
        Method[] accessors = new Method[components.length]; Type[] types = new Type[components.length]; Class<?>[] rawTypes = new Class<?>[components.length];
        for (int index = 0; index < components.length; index++) { accessors[index] = components[index].getAccessor(); types[index] = components[index].getGenericType(); rawTypes[index] = components[index].getType(); }
        plans.put(type, plan = new Plan(accessors, types, type.getDeclaredConstructor(rawTypes)));
      }
      return plan;
    }
    DynamicMessage toMessage(Object value, Descriptor descriptor) throws Exception {
      var builder = DynamicMessage.newBuilder(descriptor);
      Method[] accessors = getPlan(value.getClass()).accessors;
      for (int index = 0; index < accessors.length; index++) {
        FieldDescriptor field = descriptor.findFieldByNumber(index + 1);
        Object component = accessors[index].invoke(value);
        if (component instanceof List<?> list) for (Object element : list) builder.addRepeatedField(field, toValue(element, field));
        else if (component instanceof long[] array) for (long element : array) builder.addRepeatedField(field, element);
        else if (component != null) builder.setField(field, toValue(component, field));
      }
      return builder.build();
    }
    Object toValue(Object value, FieldDescriptor field) throws Exception {
      if (value instanceof UUID id) return toBytes(id);
      if (value instanceof byte[] bytes) return UnsafeByteOperations.unsafeWrap(bytes);
      if (value instanceof Enum<?> constant) return field.getEnumType().findValueByNumber(constant.ordinal() + 1);
      return value instanceof Record ? toMessage(value, field.getMessageType()) : value;
    }
    @SuppressWarnings("unchecked")
    Object fromValue(Object value, Type type) throws Exception {
      if (type == UUID.class) return toUuid((ByteString) value);
      if (type == byte[].class) return ((ByteString) value).toByteArray();
      if (type == long[].class) return toLongs((List<Long>) value);
      if (type instanceof ParameterizedType list) { List<Object> elements = new ArrayList<>(); for (Object element : (List<?>) value) elements.add(fromValue(element, list.getActualTypeArguments()[0])); return elements; }
      if (value instanceof EnumValueDescriptor constant) return ((Class<?>) type).getEnumConstants()[constant.getNumber() - 1];
      if (!(value instanceof DynamicMessage message)) return value;
      Plan plan = getPlan((Class<?>) type);
      Object[] components = new Object[plan.types.length];
      for (int index = 0; index < components.length; index++) {
        FieldDescriptor field = message.getDescriptorForType().findFieldByNumber(index + 1);
        components[index] = field.hasPresence() && !message.hasField(field) ? null : fromValue(message.getField(field), plan.types[index]);
      }
      return plan.constructor.newInstance(components);
    }
    public int encode(Object value) throws Exception { return writeMessage(toMessage(value, roots.get(value.getClass()))); }
    public Object decode(byte[] bytes, Class<?> type) throws Exception { return fromValue(DynamicMessage.parseFrom(roots.get(type), openInput(bytes)), type); }
  }

  /** SBE's flyweights, and hand-written mappers. */
  static class Sbe implements Candidate {
    final UnsafeBuffer output = new UnsafeBuffer(BUFFER), input = new UnsafeBuffer(BUFFER);
    final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    final ReportEncoder reportEncoder = new ReportEncoder(); final ReportDecoder reportDecoder = new ReportDecoder();
    final EpochEncoder epochEncoder = new EpochEncoder(); final EpochDecoder epochDecoder = new EpochDecoder();
    final ManifestEncoder manifestEncoder = new ManifestEncoder(); final ManifestDecoder manifestDecoder = new ManifestDecoder();
    final FrameEncoder frameEncoder = new FrameEncoder(); final FrameDecoder frameDecoder = new FrameDecoder();
    int encodeEpoch(EpochRecord r, int offset) {
      var clocks = epochEncoder.wrapAndApplyHeader(output, offset, headerEncoder).epoch(r.epoch()).openedAt(r.openedAtMicros()).topologyEpoch(r.topologyEpoch()).clocksCount(r.standbyClocks().size());
      for (ClockReading c : r.standbyClocks()) clocks.next().high(c.bootId().getMostSignificantBits()).low(c.bootId().getLeastSignificantBits()).nanos(c.monotonicNanos()).node(c.node());
      return epochEncoder.limit();
    }
    EpochRecord decodeEpoch(int offset) {
      var d = epochDecoder.wrapAndApplyHeader(input, offset, headerDecoder);
      List<ClockReading> clocks = new ArrayList<>();
      for (var c : d.clocks()) clocks.add(new ClockReading(c.node(), new UUID(c.high(), c.low()), c.nanos()));
      return new EpochRecord(d.epoch(), d.openedAt(), d.topologyEpoch(), clocks);
    }
    public int encode(Object value) {
      if (value instanceof AgentReport r) {
        var e = reportEncoder.wrapAndApplyHeader(output, 0, headerEncoder).state((short) r.state().ordinal()).markerEpoch(r.markerEpoch()).sendingEpoch(r.sendingEpoch()).unopenedEpoch(r.unopenedEpoch()).roundTripNanos(r.roundTripNanos()).sentBytes(r.sentBytes()).seedSent(-1).seedTotal(-1);
        e.sealsCount(0); e.copiesCount(0);
        return e.detail(r.detail()).limit();
      }
      if (value instanceof EpochRecord r) return encodeEpoch(r, 0);
      if (value instanceof DeltaManifest m) {
        MarkerEntry k = m.markerEntry();
        var e = manifestEncoder.wrapAndApplyHeader(output, 0, headerEncoder).generation(k.generation()).epoch(k.getEpoch()).placedBefore(k.placedBeforeMicros()).ageMargin(k.ageMarginNanos()).session(m.session()).frameCount(m.recordFrameCount()).recordCount(m.recordCount()).previousChain(m.previousChain()).topologyEpoch(m.context().topologyEpoch()).savedEpoch(m.context().savedEpoch()).isSealed((short) 0);
        var streams = e.streamsCount(m.chains().length);
        for (int index = 0; index < m.chains().length; index++) streams.next().logPosition(k.marker().positions()[index]).fingerprint(k.marker().fingerprints()[index]).chain(m.chains()[index]);
        var blobs = e.blobsCount(m.blobs().size());
        for (BlobExtent blob : m.blobs()) blobs.next().high(blob.id().getMostSignificantBits()).low(blob.id().getLeastSignificantBits()).byteCount(blob.size());
        return encodeEpoch(k.nextEpoch(), e.limit());
      }
      Frame f = (Frame) value;
      return frameEncoder.wrapAndApplyHeader(output, 0, headerEncoder).timeline(f.sequence().timeline()).generation(f.sequence().generation()).baseEpoch(f.sequence().baseEpoch()).kind((short) f.set().kind().ordinal()).high(f.set().high()).low(f.set().low()).frameIndex(f.index()).compression((short) f.compression().ordinal()).contentBytes(f.contentBytes()).checksum(f.checksum()).source(f.sequence().source()).putPayload(f.payload(), 0, f.payload().length).limit();
    }
    public Object decode(byte[] bytes, Class<?> type) {
      input.wrap(bytes);
      if (type == AgentReport.class) {
        var d = reportDecoder.wrapAndApplyHeader(input, 0, headerDecoder);
        d.seals(); d.copies();
        return new AgentReport(AgentState.values()[d.state()], d.detail(), d.markerEpoch(), d.sendingEpoch(), d.unopenedEpoch(), d.roundTripNanos(), d.sentBytes(), null, new ArrayList<>(), new ArrayList<>());
      }
      if (type == EpochRecord.class) return decodeEpoch(0);
      if (type == DeltaManifest.class) {
        var d = manifestDecoder.wrapAndApplyHeader(input, 0, headerDecoder);
        var streams = d.streams();
        long[] positions = new long[streams.count()], fingerprints = new long[streams.count()], chains = new long[streams.count()];
        for (int index = 0; index < chains.length; index++) { streams.next(); positions[index] = streams.logPosition(); fingerprints[index] = streams.fingerprint(); chains[index] = streams.chain(); }
        List<BlobExtent> blobs = new ArrayList<>();
        for (var blob : d.blobs()) blobs.add(new BlobExtent(new UUID(blob.high(), blob.low()), blob.byteCount()));
        return new DeltaManifest(new MarkerEntry(d.generation(), new Marker(d.epoch(), positions, fingerprints), decodeEpoch(d.limit()), d.placedBefore(), d.ageMargin()), d.session(), d.frameCount(), d.recordCount(), blobs, d.previousChain(), chains, new DeltaManifest.Context(d.topologyEpoch(), d.savedEpoch(), d.isSealed() != 0), null);
      }
      var d = frameDecoder.wrapAndApplyHeader(input, 0, headerDecoder);
      SequenceId sequence = new SequenceId(d.source(), d.timeline(), d.generation(), d.baseEpoch());
      byte[] payload = new byte[d.payloadLength()];
      d.getPayload(payload, 0, payload.length);
      return new Frame(sequence, new FrameSetId(FrameSetId.Kind.values()[d.kind()], d.high(), d.low()), d.frameIndex(), Compression.values()[d.compression()], d.contentBytes(), d.checksum(), payload);
    }
  }
}
