package io.crosscut.platform.codec;

import java.lang.reflect.RecordComponent;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;

/** Lets decoders enforce the nullness that a record declares. */
public final class RecordComponents {
  private RecordComponents() {}

  /** Returns the record component behind {@code member}, unless it is {@link Nullable}. */
  public static Optional<RecordComponent> findNonNullComponent(AnnotatedMember member) {
    RecordComponent[] components = member.getDeclaringClass().getRecordComponents();
    if (components == null) {
      return Optional.empty();
    }
    return IntStream.range(0, components.length)
        .filter(
            index ->
                member instanceof AnnotatedParameter parameter
                    ? parameter.getIndex() == index
                    : components[index].getName().equals(member.getName()))
        .mapToObj(index -> components[index])
        .filter(component -> !component.getAnnotatedType().isAnnotationPresent(Nullable.class))
        .findFirst();
  }
}
