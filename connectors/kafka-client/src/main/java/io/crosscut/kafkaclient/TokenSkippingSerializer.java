package io.crosscut.kafkaclient;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the null key and value of a commit's token record from the application's serializer. A
 * transactional {@link TrackedProducer} configures it; applications do not.
 */
public final class TokenSkippingSerializer<T> implements Serializer<T>, ClusterResourceListener {
  /** Precedes the key of the setting that names the application's class. */
  private static final String ORIGINAL_PREFIX = "crosscut.";

  private @Nullable Serializer<T> delegate;

  /** Kafka's producer calls this constructor, and then {@link #configure}. */
  public TokenSkippingSerializer() {}

  TokenSkippingSerializer(Serializer<T> delegate) {
    this.delegate = delegate;
  }

  /** Makes the producer create this class around each serializer that {@code configs} name. */
  static void replaceSerializers(Map<String, Object> configs) {
    for (boolean isKey : new boolean[] {true, false}) {
      Object original = configs.get(getSettingKey(isKey));
      if (original != null) {
        configs.put(ORIGINAL_PREFIX + getSettingKey(isKey), original);
        configs.put(getSettingKey(isKey), TokenSkippingSerializer.class);
      }
    }
  }

  @Override
  @SuppressWarnings("unchecked") // Kafka's producer checks no type argument either.
  public void configure(Map<String, ?> configs, boolean isKey) {
    String key = getSettingKey(isKey);
    Object original = configs.get(ORIGINAL_PREFIX + key);
    Class<?> type = (Class<?>) ConfigDef.parseType(key, original, ConfigDef.Type.CLASS);
    try {
      delegate = type.asSubclass(Serializer.class).getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new KafkaException("cannot create " + type.getName() + ", the class of " + key, e);
    }
    Map<String, Object> originalConfigs = new HashMap<>(configs);
    originalConfigs.put(key, original);
    delegate.configure(originalConfigs, isKey);
  }

  @Override
  public byte @Nullable [] serialize(String topic, @Nullable T data) {
    return isTokenRecord(topic, data) ? null : requireNonNull(delegate).serialize(topic, data);
  }

  @Override
  public byte @Nullable [] serialize(String topic, Headers headers, @Nullable T data) {
    return isTokenRecord(topic, data)
        ? null
        : requireNonNull(delegate).serialize(topic, headers, data);
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    if (delegate instanceof ClusterResourceListener listener) {
      listener.onUpdate(cluster);
    }
  }

  @Override
  public void close() {
    if (delegate != null) {
      delegate.close();
    }
  }

  private static boolean isTokenRecord(String topic, @Nullable Object data) {
    return data == null && KafkaDependencies.COMMIT_TOKEN_TOPIC.equals(topic);
  }

  private static String getSettingKey(boolean isKey) {
    return isKey
        ? ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG
        : ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG;
  }
}
