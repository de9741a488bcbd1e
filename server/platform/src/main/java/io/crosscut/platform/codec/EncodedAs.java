package io.crosscut.platform.codec;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Gives a type the binary encoding of the record {@link #value}, which has the conversions {@code
 * static fromValue(T)} and {@code T toValue()}.
 */
@Retention(RetentionPolicy.RUNTIME)
public @interface EncodedAs {
  Class<?> value();
}
