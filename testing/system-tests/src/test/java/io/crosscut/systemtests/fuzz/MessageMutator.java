package io.crosscut.systemtests.fuzz;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates messages that decode and have valid checksums, but need not be consistent. It reuses the
 * values of observed messages, so that the results name existing sources, nodes and epochs.
 */
public final class MessageMutator {
  private static final String MANIFEST_CONTENT =
      "io.crosscut.protocol.frame.DeltaManifest$ManifestContent";

  private final RandomGenerator random;
  private final RecordGenerator generator;
  private final Map<Class<?>, Object> observedValues = new HashMap<>();

  public MessageMutator(RandomGenerator random) {
    this.random = random;
    generator = new RecordGenerator(random);
  }

  /** Remembers {@code value} and its components. */
  public void observeValue(Object value) {
    if (value instanceof List<?> list) {
      list.forEach(this::observeValue);
    } else if (value instanceof Record || value instanceof String || value instanceof IntervalSet) {
      observedValues.put(value.getClass(), value);
      if (value instanceof Record) {
        Arrays.stream(readComponents(value)).forEach(this::observeValue);
      }
    }
  }

  /** Returns a message of {@code type}, or null if the attempt has produced none that decodes. */
  public ProtocolMessage generateMessage(Class<? extends ProtocolMessage> type) {
    return mutateMessage((ProtocolMessage) insertObservedValues(generator.createValue(type)));
  }

  /** Returns {@code message} with one value changed, or null if that does not decode. */
  public ProtocolMessage mutateMessage(ProtocolMessage message) {
    try {
      Object mutated = mutateValue(message, message.getClass());
      return BinaryCodec.decode(
          BinaryCodec.encode((ProtocolMessage) mutated, ProtocolMessage.class),
          ProtocolMessage.class);
    } catch (IOException | ReflectiveOperationException | RuntimeException _) {
      return null;
    }
  }

  private Object insertObservedValues(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(this::insertObservedValues).toList();
    }
    if (value != null && observedValues.containsKey(value.getClass()) && random.nextInt(4) > 0) {
      return observedValues.get(value.getClass());
    }
    try {
      return value instanceof Record
          ? createRecord(
              value, Arrays.stream(readComponents(value)).map(this::insertObservedValues).toArray())
          : value;
    } catch (ReflectiveOperationException _) {
      return value;
    }
  }

  private Object mutateValue(Object value, Type type)
      throws IOException, ReflectiveOperationException {
    return switch (value) {
      case Long number -> mutateNumber(number);
      case Integer number -> Math.clamp(mutateNumber(number), Integer.MIN_VALUE, Integer.MAX_VALUE);
      case Boolean flag -> !flag;
      case String _ ->
          generator.selectElement(new Object[] {"", observedValues.get(String.class), "other"});
      case IntervalSet set ->
          random.nextBoolean()
              ? set.add(mutateNumber(set.getLast()))
              : IntervalSet.ofRange(mutateNumber(1), mutateNumber(set.getLast()));
      case byte[] bytes -> mutateBytes(bytes);
      case long[] numbers -> Arrays.copyOf(numbers, random.nextInt(numbers.length + 2));
      case List<?> list -> mutateList(list, ((ParameterizedType) type).getActualTypeArguments()[0]);
      case Frame frame -> mutateFrame(frame);
      case Record record -> mutateRecord(record);
      case null, default -> insertObservedValues(generator.createObject(type));
    };
  }

  private long mutateNumber(long value) {
    return generator.selectElement(
        new Long[] {
          0L,
          1L,
          -1L,
          value - 1,
          value + 1,
          value + random.nextInt(-20, 20),
          value + (1L << 40),
          Long.MAX_VALUE,
          Long.MAX_VALUE - 1,
          Long.MIN_VALUE
        });
  }

  private byte[] mutateBytes(byte[] bytes) {
    byte[] mutated =
        Arrays.copyOf(
            bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 2));
    if (mutated.length > 0) {
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
    }
    return mutated;
  }

  private List<Object> mutateList(List<?> list, Type elementType)
      throws IOException, ReflectiveOperationException {
    List<Object> mutated = new ArrayList<>(list);
    int index = list.isEmpty() ? 0 : random.nextInt(list.size());
    switch (list.isEmpty() ? 0 : random.nextInt(8)) {
      case 0 -> mutated.add(insertObservedValues(generator.createObject(elementType)));
      case 1 -> mutated.add(list.get(index));
      case 2 -> mutated.remove(index);
      case 3 -> mutated.clear();
      default -> mutated.set(index, mutateValue(list.get(index), elementType));
    }
    return mutated;
  }

  private Object mutateRecord(Object record) throws IOException, ReflectiveOperationException {
    Object[] values = readComponents(record);
    if (values.length > 0) {
      int index = random.nextInt(values.length);
      // Nested values have most of the fields.
      if (!(values[index] instanceof Record || values[index] instanceof List)) {
        index = random.nextInt(values.length);
      }
      RecordComponent component = record.getClass().getRecordComponents()[index];
      values[index] =
          component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextInt(4) == 0
              ? null
              : mutateValue(values[index], component.getGenericType());
    }
    return createRecord(record, values);
  }

  private Frame mutateFrame(Frame frame) throws IOException, ReflectiveOperationException {
    byte[] content = Frames.hasValidChecksum(frame) ? Frames.decode(frame) : frame.payload();
    Frame header = frame;
    if (random.nextInt(4) == 0) {
      header = (Frame) mutateRecord(frame);
    } else if (frame.set().kind() == FrameSetId.Kind.MANIFEST && random.nextInt(8) > 0) {
      content = mutateEncoded(content, Class.forName(MANIFEST_CONTENT));
    } else {
      content = mutateBytes(content);
    }
    return Frames.encode(header.sequence(), header.set(), header.index(), content, content.length);
  }

  private <T> byte[] mutateEncoded(byte[] bytes, Class<T> type)
      throws IOException, ReflectiveOperationException {
    return BinaryCodec.encode(type.cast(mutateRecord(BinaryCodec.decode(bytes, type))), type);
  }

  private static Object[] readComponents(Object record) {
    return Arrays.stream(record.getClass().getRecordComponents())
        .map(component -> invokeAccessor(component.getAccessor(), record))
        .toArray();
  }

  private static Object invokeAccessor(Method accessor, Object record) {
    try {
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot call " + accessor, e);
    }
  }

  private static Object createRecord(Object template, Object[] values)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        template
            .getClass()
            .getDeclaredConstructor(
                Arrays.stream(template.getClass().getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }
}
