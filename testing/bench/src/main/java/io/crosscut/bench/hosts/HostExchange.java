package io.crosscut.bench.hosts;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.Cbor;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The data that the hosts of one run exchange, through the observer. All hosts run the same
 * program, and call {@link #shareValue} and {@link #gatherValues} with the same keys, like MPI's
 * broadcast and gather. A received value only answers such a call. Every wait ends when the sender
 * is lost. A run on one host opens no socket. Thread-safe.
 */
public final class HostExchange implements Closeable {
  static final String FAILURE_KEY = "failure";
  private static final int MAX_PENDING_VALUE_COUNT = 100_000;

  /** Computes a value on the host that has it. */
  @FunctionalInterface
  public interface Producer<T> {
    T produceValue() throws IOException, InterruptedException;
  }

  /**
   * The end of a connection.
   *
   * @param lastFrameNanos when the last frame from the host arrived
   * @param isFailure whether the host reported an error of its own
   */
  public record Loss(String host, long lastFrameNanos, String reason, boolean isFailure) {
    public String formatMessage() {
      return "host " + host + (isFailure ? " failed: " : " was lost: ") + reason;
    }
  }

  private record Slot(String sender, String key) {}

  @FunctionalInterface
  private interface Subscriber {
    void acceptValue(String sender, byte[] value) throws IOException;
  }

  private final Placement placement;
  private final Map<String, Subscriber> subscribersByKey = new ConcurrentHashMap<>();
  private final Map<Slot, Deque<byte[]>> pendingValues = new HashMap<>();
  private final Map<String, Loss> lossesByHost = new LinkedHashMap<>();
  private int pendingValueCount;
  private @Nullable HostConnections connections;
  private @Nullable Thread setupThread;

  private HostExchange(Placement placement) {
    this.placement = placement;
  }

  /**
   * Connects this host to the others, and fails unless they have the same {@code runDigest}. On the
   * observer, it returns when all have joined.
   */
  public static HostExchange open(Placement placement, String runDigest)
      throws IOException, InterruptedException {
    HostExchange exchange = new HostExchange(placement);
    if (placement.listHosts().size() > 1) {
      exchange.connections = HostConnections.open(placement, runDigest, exchange);
    }
    return exchange;
  }

  public Placement getPlacement() {
    return placement;
  }

  /** Returns the best estimate so far of the observer's clock. */
  public ClockMapping fitClockMapping() {
    return connections == null || placement.isObserver()
        ? ClockMapping.IDENTITY
        : connections.fitClockMapping();
  }

  /** Returns on every host what {@code producer} returns on the observer. */
  public <T> T shareValue(String key, Class<T> type, Producer<T> producer)
      throws IOException, InterruptedException {
    return shareValue(key, placement.listHosts(), type, producer);
  }

  /** Like {@link #shareValue}, but only the observer and {@code receivers} call it. */
  public <T> T shareValue(String key, List<String> receivers, Class<T> type, Producer<T> producer)
      throws IOException, InterruptedException {
    if (placement.isObserver()) {
      byte[] value = Cbor.encode(producer.produceValue());
      if (connections != null) {
        connections.queueValue(receivers, key, value);
      }
      return Cbor.decode(value, type);
    }
    byte[] value = awaitValue(placement.getObserver(), key);
    if (value == null) {
      requireObserver();
    }
    return Cbor.decode(requireNonNull(value), type);
  }

  /**
   * Runs {@code producer} on each of {@code senders}. Returns the values by host: on the observer
   * those of all senders that are not lost, and elsewhere only that host's own.
   */
  public <T> Map<String, T> gatherValues(
      String key, List<String> senders, Class<T> type, Producer<T> producer)
      throws IOException, InterruptedException {
    byte[] ownValue =
        senders.contains(placement.ownHost()) ? Cbor.encode(producer.produceValue()) : null;
    if (ownValue != null && !placement.isObserver()) {
      requireNonNull(connections).queueValue(List.of(placement.getObserver()), key, ownValue);
    }
    Map<String, T> values = new LinkedHashMap<>();
    for (String sender : senders) {
      boolean isOwn = sender.equals(placement.ownHost());
      byte[] value = isOwn ? ownValue : placement.isObserver() ? awaitValue(sender, key) : null;
      if (value != null) {
        values.put(sender, Cbor.decode(value, type));
      }
    }
    return values;
  }

  /** Returns when every host that is not lost has called it with {@code key}. */
  public void awaitAllHosts(String key) throws IOException, InterruptedException {
    gatherValues(key, placement.listHosts(), Boolean.class, () -> true);
    shareValue(key, Boolean.class, () -> true);
  }

  /**
   * Passes each later {@link #sendValue} of {@code key} to {@code consumer}, with its sender. No
   * further value is read meanwhile, so the sender gets back pressure.
   */
  public <T> void subscribeToKey(String key, Class<T> type, BiConsumer<String, T> consumer) {
    subscribersByKey.put(key, (sender, value) -> consumer.accept(sender, Cbor.decode(value, type)));
  }

  /** Returns when the socket has accepted {@code value}, or {@code receiver} is lost. */
  public void sendValue(String receiver, String key, Object value) throws IOException {
    if (receiver.equals(placement.ownHost())) {
      acceptValue(receiver, key, Cbor.encode(value));
    } else {
      requireNonNull(connections).sendValue(receiver, key, Cbor.encode(value));
    }
  }

  /** Runs {@code stage}, which needs all hosts, and interrupts it to throw if one is lost. */
  public <T> T runSetup(Producer<T> stage) throws IOException, InterruptedException {
    setSetupThread(Thread.currentThread());
    try {
      return stage.produceValue();
    } finally {
      setSetupThread(null);
    }
  }

  /** Only the observer learns of the other hosts' losses. */
  public synchronized Optional<Loss> findLoss(String host) {
    return Optional.ofNullable(lossesByHost.get(host));
  }

  public boolean isObserverLost() {
    return findLoss(placement.getObserver()).isPresent();
  }

  public void requireObserver() throws IOException {
    Loss loss = findLoss(placement.getObserver()).orElse(null);
    if (loss != null) {
      throw new IOException(loss.formatMessage());
    }
  }

  /** Tells the connected hosts why this one stops. */
  public void reportFailure(Exception failure) {
    if (connections != null) {
      connections.reportFailure(failure);
    }
  }

  @Override
  public void close() {
    if (connections != null) {
      connections.close();
    }
  }

  void acceptValue(String sender, String key, byte[] value) throws IOException {
    Subscriber subscriber = subscribersByKey.get(key);
    if (subscriber != null) {
      subscriber.acceptValue(sender, value);
    } else if (key.equals(FAILURE_KEY)) {
      addLoss(new Loss(sender, System.nanoTime(), Cbor.decode(value, String.class), true));
    } else {
      addPendingValue(new Slot(sender, key), value);
    }
  }

  synchronized void addLoss(Loss loss) {
    lossesByHost.putIfAbsent(loss.host(), loss);
    if (setupThread != null) {
      setupThread.interrupt();
    }
    notifyAll();
  }

  private synchronized void addPendingValue(Slot slot, byte[] value) throws IOException {
    if (++pendingValueCount > MAX_PENDING_VALUE_COUNT) {
      throw new IOException("over " + MAX_PENDING_VALUE_COUNT + " received values are unread");
    }
    pendingValues.computeIfAbsent(slot, _ -> new ArrayDeque<>()).add(value);
    notifyAll();
  }

  /** Returns null if {@code sender} is lost first. */
  private synchronized byte @Nullable [] awaitValue(String sender, String key)
      throws InterruptedException {
    Slot slot = new Slot(sender, key);
    while (!pendingValues.containsKey(slot) && !lossesByHost.containsKey(sender)) {
      wait();
    }
    Deque<byte[]> values = pendingValues.get(slot);
    if (values == null) {
      return null;
    }
    if (values.size() == 1) {
      pendingValues.remove(slot);
    }
    pendingValueCount--;
    return values.remove();
  }

  private synchronized void setSetupThread(@Nullable Thread thread) throws IOException {
    setupThread = lossesByHost.isEmpty() ? thread : null;
    if (!lossesByHost.isEmpty()) {
      Thread.interrupted();
      throw new IOException(lossesByHost.values().iterator().next().formatMessage());
    }
  }
}
