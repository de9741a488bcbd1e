package io.crosscut.kafkaclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fails when a release of the client adds a method, until it is overridden or listed here. */
class WrappedMethodsTest {
  /** Tracked and untracked clients behave alike in these, and they reveal no record or offset. */
  private static final List<String> ADMINISTRATIVE =
      List.of(
          "clientInstanceId",
          "close",
          "metrics",
          "partitionsFor",
          "registerMetricForSubscription",
          "unregisterMetricFromSubscription");

  @Test
  void eachMethodOfTheProducerIsClassified() {
    assertThat(listInheritedMethods(TrackedProducer.class))
        .containsExactlyInAnyOrder(
            // The overload without a callback calls the other one.
            "send",
            // The callbacks of send record the acknowledgements.
            "flush");
  }

  @Test
  void eachMethodOfTheConsumerIsClassified() {
    assertThat(listInheritedMethods(TrackedConsumer.class))
        .containsExactlyInAnyOrder(
            // The next poll or position records their effect.
            "enforceRebalance",
            "subscribe",
            // It reveals a deletion, and a cut that still has those records lacks nothing.
            "beginningOffsets",
            // These reveal no record or offset.
            "assignment",
            "groupMetadata",
            "listTopics",
            "pause",
            "paused",
            "resume",
            "subscription",
            "wakeup");
  }

  private static List<String> listInheritedMethods(Class<?> wrapper) {
    return Arrays.stream(wrapper.getMethods())
        .filter(method -> !Modifier.isStatic(method.getModifiers()))
        .filter(method -> !List.of(wrapper, Object.class).contains(method.getDeclaringClass()))
        .map(Method::getName)
        .filter(name -> !ADMINISTRATIVE.contains(name))
        .distinct()
        .toList();
  }
}
