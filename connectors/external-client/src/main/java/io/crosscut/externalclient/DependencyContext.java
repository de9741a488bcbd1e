package io.crosscut.externalclient;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an application has seen, and so what its next write depends on (rule 24). The wrappers of
 * the database, queue and object store add to it and read it. Thread-safe; only {@link
 * #exportWaitToken} can wait for a server.
 *
 * <p>By default a whole process shares one context, so threads need no hand-off. A context for each
 * request gives shorter tokens, but tracks only what passes through that request.
 *
 * <p>An acknowledged write replaces the dependencies that it carried by its position. But no cut
 * reads the token of a write that is not backed up, so for {@link #CARRIED_RETENTION} the context
 * still gives those dependencies to other destinations and processes.
 */
public final class DependencyContext {
  /**
   * A context omits dependencies beyond this size, and its token is then incomplete. Each
   * acknowledged log write empties the context, so only a long series of reads gets here.
   */
  public static final int MAX_DEPENDENCY_BYTES = 64 << 10;

  /**
   * A cut can lack a dependency only if its source proposed before that dependency existed, so this
   * must exceed the duration of a closure. Afterwards the position that replaced the dependency
   * remains, which makes a write untracked if it is not backed up.
   */
  public static final Duration CARRIED_RETENTION = Duration.ofSeconds(60);

  private static final int MAX_CARRIED_BYTES = 16 << 10;

  /** Each write has these until one is acknowledged, and one poll can bring hundreds. */
  private static final int MAX_INHERITED_ITEM_BYTES = 1 << 10;

  /** Together these leave room in the 8 KiB that many servers allow for HTTP headers. */
  private static final int MAX_EXPORTED_POSITION_BYTES = 4 << 10;

  private static final int MAX_EXPORTED_ITEM_BYTES = 1 << 10;

  /** A forgotten destination gets the carried dependencies again. */
  private static final int MAX_DESTINATION_COUNT = 1024;

  private static final WriteDestination UNKNOWN_DESTINATION =
      new WriteDestination(0, dependency -> false);

  private static final DependencyContext PROCESS_CONTEXT = new DependencyContext();
  private static final ThreadLocal<@Nullable DependencyContext> THREAD_CONTEXT =
      new ThreadLocal<>();

  private final DependencyAccumulator dependencies = new DependencyAccumulator();

  /** Separate, so that many items evict no position. */
  private final CarriedDependencies carriedPositions =
      new CarriedDependencies(MAX_CARRIED_BYTES, MAX_EXPORTED_POSITION_BYTES);

  private final CarriedDependencies carriedItems =
      new CarriedDependencies(MAX_CARRIED_BYTES, MAX_EXPORTED_ITEM_BYTES);

  /** Those that the writes of other contexts have carried. */
  private final CarriedDependencies inheritedItems =
      new CarriedDependencies(MAX_INHERITED_ITEM_BYTES, MAX_EXPORTED_ITEM_BYTES);

  /** The sequence number through which each destination has the carried dependencies. */
  private final Map<Long, Long> storedSequencesByDestinationId = new LinkedHashMap<>();

  private long carriedSequence;
  private final LongSupplier monotonicClock;

  private final Map<Long, ItemLog> itemLogsByStreamId = new HashMap<>();

  /** The token is complete while acknowledged writes have carried every omission. */
  private long omissionCount;

  private long carriedOmissionCount;

  /** The number of each read's last provisional omission. */
  private final IdentityHashMap<Object, Long> provisionalOmissions = new IdentityHashMap<>();

  private long provisionalOmissionCount;
  private @Nullable DependencyToken cachedToken;

  /** No dependency was observed earlier; 0 before the first one. */
  private long observedSinceMs;

  /**
   * A token does not tell when its dependencies were observed, so {@link #observedSinceMs} applies
   * only while acknowledged writes have carried every import.
   */
  private long importCount;

  private long carriedImportCount;

  /** Ends {@link #makeCurrent}. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  /** The token that one write carries. */
  public final class PendingWrite {
    private final @Nullable WriteDestination destination;
    private final DependencyToken uncarriedToken = getUncarriedToken();
    private final DependencyToken token;
    private final long carriedSequenceAtStart = carriedSequence;
    private final long omissionCountAtStart = omissionCount;
    private final long provisionalCountAtStart = provisionalOmissionCount;
    private final long importCountAtStart = importCount;
    private final long startedAtMs = System.currentTimeMillis();

    private PendingWrite(@Nullable WriteDestination destination) {
      this.destination = destination;
      List<ExternalDependency> unstored = new ArrayList<>();
      for (CarriedDependencies carried : listCarried()) {
        if (destination == null) {
          carried.visitAll(unstored::add);
        } else {
          carried.visitUnstored(
              destination.id(),
              storedSequencesByDestinationId.getOrDefault(destination.id(), 0L),
              unstored::add);
        }
      }
      token = extendToken(uncarriedToken, unstored);
    }

    /** Returns what the write must store atomically, or earlier in the same log. */
    public DependencyToken getToken() {
      return token;
    }

    /**
     * Replaces the carried dependencies by {@code position}, which covers the stored token. Call it
     * only for an acknowledged write to a log. Dependencies that were added or raised since {@link
     * #startWrite} stay.
     */
    public void recordAcknowledgement(PositionDependency position) {
      synchronized (DependencyContext.this) {
        uncarriedToken.dependencies().forEach(dependencies::removeDependency);
        if (destination == null) {
          listCarried().forEach(carried -> carried.expireThroughSequence(carriedSequenceAtStart));
        } else {
          recordStoredSequence(destination.id(), carriedSequenceAtStart);
          addCarried(uncarriedToken, destination, carriedItems);
          List<CarriedDependencies> sets = listCarried();
          // These matter only if the destination is backed up, and then the position covers them.
          token.dependencies().stream()
              .filter(destination.ownDependencies())
              .forEach(dependency -> sets.forEach(carried -> carried.expireDependency(dependency)));
        }
        carriedOmissionCount = Math.max(carriedOmissionCount, omissionCountAtStart);
        provisionalOmissions.values().removeIf(number -> number <= provisionalCountAtStart);
        carriedImportCount = Math.max(carriedImportCount, importCountAtStart);
        observedSinceMs = Math.max(observedSinceMs, startedAtMs);
        cachedToken = null;
        addDependency(position);
      }
    }
  }

  /** Creates an empty context, such as for one request. */
  public DependencyContext() {
    this(System::nanoTime);
  }

  DependencyContext(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Returns the context of this thread's innermost open scope, or else that of the process. */
  public static DependencyContext getCurrent() {
    DependencyContext context = THREAD_CONTEXT.get();
    return context == null ? PROCESS_CONTEXT : context;
  }

  /** Makes this the result of {@link #getCurrent} on this thread, until it closes the scope. */
  public Scope makeCurrent() {
    DependencyContext previous = THREAD_CONTEXT.get();
    THREAD_CONTEXT.set(this);
    return () -> THREAD_CONTEXT.set(previous);
  }

  /** Adds what a reply reveals. Call it before the application can see that reply. */
  public synchronized void addDependency(ExternalDependency dependency) {
    if (observedSinceMs == 0) {
      observedSinceMs = System.currentTimeMillis();
    }
    if (dependencies.getMaxEncodedBytes() + dependencies.computeGrowthBytes(dependency)
        > MAX_DEPENDENCY_BYTES) {
      recordOmission();
    } else if (dependencies.addDependency(dependency)) {
      cachedToken = null;
    }
  }

  /** Adds an item that a wait can confirm only once {@code log} has stored it. */
  public synchronized void addItem(ItemDependency item, ItemLog log) {
    itemLogsByStreamId.put(item.streamId(), log);
    addDependency(item);
  }

  /** Records a reply whose dependency is unknown. The next write then counts as untracked. */
  public synchronized void recordOmission() {
    omissionCount++;
    cachedToken = null;
  }

  /** Acts like {@link #recordOmission}, for a {@code read} whose dependency is known at its end. */
  public synchronized void recordProvisionalOmission(Object read) {
    if (provisionalOmissions.put(read, ++provisionalOmissionCount) == null) {
      cachedToken = null;
    }
  }

  /** Call it after adding the dependency of {@code read}. */
  public synchronized void withdrawOmission(Object read) {
    if (provisionalOmissions.remove(read) != null) {
      cachedToken = null;
    }
  }

  /** Adds the dependencies of another context's token. */
  public synchronized void mergeToken(DependencyToken token) {
    if (!token.dependencies().stream().allMatch(dependencies::impliesDependency)) {
      importCount++;
    }
    token.dependencies().forEach(this::addDependency);
    addCarriedDependencies(
        DependencyToken.createToken(token.carriedDependencies()), UNKNOWN_DESTINATION);
    if (!token.isComplete()) {
      recordOmission();
    }
  }

  /**
   * Adds the dependencies of {@code token}, which a recent write to {@code destination} has stored.
   * The context must also get that write's position.
   */
  public synchronized void addCarriedDependencies(
      DependencyToken token, WriteDestination destination) {
    addCarried(token, destination, inheritedItems);
  }

  private void addCarried(
      DependencyToken token, WriteDestination destination, CarriedDependencies items) {
    long nowNanos = monotonicClock.getAsLong();
    for (ExternalDependency dependency : token.dependencies()) {
      if (!destination.ownDependencies().test(dependency)) {
        (dependency instanceof PositionDependency ? carriedPositions : items)
            .addDependency(dependency, ++carriedSequence, destination.id(), nowNanos);
      }
    }
  }

  /** Adds the result of {@link #exportToken}, or throws {@link InvalidDependencyTokenException}. */
  public void importToken(String text) {
    mergeToken(DependencyToken.decodeExportedText(text));
  }

  /** Returns the token as text, for an HTTP or message header. */
  public String exportToken() {
    return getToken().encodeText();
  }

  /**
   * Returns the token for {@code SavedCutClient} or {@code crosscut wait}. Call it right after the
   * writes are acknowledged. If the context names S3 versions, this waits for one Kafka write.
   */
  public String exportWaitToken() {
    DependencyToken token;
    Map<Long, ItemLog> itemLogs;
    long startMs;
    synchronized (this) {
      startMs = importCount == carriedImportCount ? observedSinceMs : 0;
      // A wait refuses a position that is not backed up, so it needs no carried dependency.
      token = getUncarriedToken();
      itemLogs = Map.copyOf(itemLogsByStreamId);
    }
    Set<ExternalDependency> named = new HashSet<>(token.dependencies());
    itemLogs.forEach(
        (streamId, log) -> {
          List<ItemDependency> items =
              token.dependencies().stream()
                  .filter(
                      dependency ->
                          dependency instanceof ItemDependency && dependency.streamId() == streamId)
                  .map(ItemDependency.class::cast)
                  .toList();
          if (!items.isEmpty()) {
            log.storeItems(items)
                .ifPresent(
                    position -> {
                      items.forEach(named::remove);
                      named.add(position);
                    });
          }
        });
    return new WaitToken(
            new DependencyToken(List.copyOf(named), token.isComplete()),
            Optional.of(new WaitToken.Period(startMs, System.currentTimeMillis())))
        .encodeText();
  }

  /** Returns the token for another context. */
  public synchronized DependencyToken getToken() {
    List<ExternalDependency> exported = new ArrayList<>();
    listCarried().forEach(carried -> carried.visitExported(exported::add));
    DependencyToken token = getUncarriedToken();
    return exported.isEmpty()
        ? token
        : new DependencyToken(token.dependencies(), token.isComplete(), exported);
  }

  /**
   * Returns the token for a write that is about to be sent to {@code destination}. A failed write
   * needs no further call.
   */
  public synchronized PendingWrite startWrite(WriteDestination destination) {
    return new PendingWrite(destination);
  }

  /** Acts like {@link #startWrite(WriteDestination)}, for a log that is certain to be backed up. */
  public synchronized PendingWrite startWrite() {
    return new PendingWrite(null);
  }

  private DependencyToken getUncarriedToken() {
    if (cachedToken == null) {
      cachedToken =
          new DependencyToken(
              dependencies.listDependencies(),
              omissionCount == carriedOmissionCount && provisionalOmissions.isEmpty());
    }
    return cachedToken;
  }

  /** Returns all sets, after it has expired their old dependencies. */
  private List<CarriedDependencies> listCarried() {
    List<CarriedDependencies> sets = List.of(carriedPositions, carriedItems, inheritedItems);
    long expiryNanos = monotonicClock.getAsLong() - CARRIED_RETENTION.toNanos();
    sets.forEach(carried -> carried.expireCarriedBefore(expiryNanos));
    return sets;
  }

  private void recordStoredSequence(long destinationId, long sequence) {
    // Removing it first makes the map's order that of the last use.
    Long previous = storedSequencesByDestinationId.remove(destinationId);
    storedSequencesByDestinationId.put(
        destinationId, previous == null ? sequence : Math.max(previous, sequence));
    if (storedSequencesByDestinationId.size() > MAX_DESTINATION_COUNT) {
      storedSequencesByDestinationId.remove(
          storedSequencesByDestinationId.keySet().iterator().next());
    }
  }

  /** Modifies {@code additions}. */
  private static DependencyToken extendToken(
      DependencyToken token, List<ExternalDependency> additions) {
    if (additions.isEmpty()) {
      return token;
    }
    additions.addAll(token.dependencies());
    return new DependencyToken(additions, token.isComplete());
  }
}
