package io.crosscut.systemtests.fuzz;

import io.crosscut.protocol.frame.IntervalSet;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates a valid random value of any record or sealed type, so that new ones are fuzzed too. */
public record RecordGenerator(RandomGenerator random) {
  private static final int MAX_ATTEMPT_COUNT = 100;

  public <T> T createValue(Class<T> type) {
    return type.cast(createObject(type));
  }

  Object createObject(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (arguments.length == 2) {
        Map<Object, Object> map = Map.of(createObject(arguments[0]), createObject(arguments[1]));
        return generic.getRawType() == Map.class ? map : new TreeMap<>(map);
      }
      return generic.getRawType() == Set.class
          ? Set.of(createObject(arguments[0]))
          : createList(arguments[0]);
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isEnum()) {
      return selectElement(rawType.getEnumConstants());
    } else if (rawType.isSealed()) {
      return createObject(selectElement(rawType.getPermittedSubclasses()));
    } else if (rawType.isRecord()) {
      return createRecord(rawType, MAX_ATTEMPT_COUNT);
    } else if (rawType.isArray()) {
      return createArray(rawType.getComponentType());
    }
    return switch (rawType.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "byte" -> (byte) random.nextInt();
      case "int", "Integer" -> random.nextInt(1, 30);
      case "long", "Long" -> random.nextLong(1, 30);
      case "double", "Double" -> random.nextDouble();
      case "String" -> "name-" + random.nextInt(10);
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "IntervalSet" -> IntervalSet.ofRange(1, random.nextInt(9)).add(random.nextInt(20));
      default -> throw new IllegalArgumentException("add a case for " + type);
    };
  }

  <T> T selectElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }

  private List<Object> createList(Type elementType) {
    return Stream.generate(() -> createObject(elementType)).limit(random.nextInt(3)).toList();
  }

  /** A byte array has the length of a SHA-256 hash, which some records require. */
  private Object createArray(Class<?> elementType) {
    Object array = Array.newInstance(elementType, elementType == byte.class ? 32 : 2);
    for (int index = 0; index < Array.getLength(array); index++) {
      Array.set(array, index, createObject(elementType));
    }
    return array;
  }

  private Object createComponent(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()
        ? null
        : createObject(component.getGenericType());
  }

  /** Tries other components while the constructor refuses them. */
  private Object createRecord(Class<?> type, int attemptCount) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(
          Arrays.stream(components).map(this::createComponent).toArray());
    } catch (ReflectiveOperationException e) {
      if (attemptCount > 1) {
        return createRecord(type, attemptCount - 1);
      }
      throw new IllegalArgumentException("cannot create a " + type.getName(), e);
    }
  }
}
