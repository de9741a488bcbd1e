package io.crosscut.platform.codec;

/** Writes and reads one type for {@link BinaryCodec}. Public for the generated implementations. */
public interface ValueCodec {
  void writeValue(ValueOutput output, Object value);

  Object readValue(ValueInput input) throws CorruptDataException;
}
