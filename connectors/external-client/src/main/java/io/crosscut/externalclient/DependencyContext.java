package io.crosscut.externalclient;

import io.crosscut.externalclient.DependencyLog.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an application has seen, and so what its next write depends on (rule 24). The wrappers of
 * the database, queue and object store add to it and read it. Thread-safe; only {@link
 * #exportWaitToken} and {@link #storeItems} can wait for a server.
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

  private final UncarriedDependencies dependencies = new UncarriedDependencies();

  /** Separate, so that many items evict no position. */
  private final CarriedDependencies carriedPositions =
      new CarriedDependencies(MAX_CARRIED_BYTES, MAX_EXPORTED_POSITION_BYTES);

  private final CarriedDependencies carriedItems =
      new CarriedDependencies(MAX_CARRIED_BYTES, MAX_EXPORTED_ITEM_BYTES);

  /** Those that the writes of other contexts have carried. */
  private final CarriedDependencies inheritedItems =
      new CarriedDependencies(MAX_INHERITED_ITEM_BYTES, MAX_EXPORTED_ITEM_BYTES);

  private final List<CarriedDependencies> carriedSets =
      List.of(carriedPositions, carriedItems, inheritedItems);

  private final ObservationTimes observationTimes = new ObservationTimes();

  /** In the order of their last use. */
  private final Map<Long, DestinationState> statesByDestinationId =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Grows with each change that can affect a token, and numbers the dependencies. */
  private long version = 1;

  private final LongSupplier monotonicClock;

  private final Map<Long, ItemLog> itemLogsByStreamId = new HashMap<>();

  /** Of the items at the last {@link #storeItems}, those that a log has. It is never modified. */
  private volatile Set<ItemDependency> storedItems = Set.of();

  /** The token is complete while acknowledged writes have carried every omission. */
  private long omissionCount;

  private long carriedOmissionCount;

  /** The number of each read's last provisional omission. */
  private final IdentityHashMap<Object, Long> provisionalOmissions = new IdentityHashMap<>();

  private long provisionalOmissionCount;

  /** No dependency was observed earlier; 0 before the first one. */
  private long observedSinceMs;

  /**
   * A token does not tell when its dependencies were observed, so {@link #observedSinceMs} applies
   * only while acknowledged writes have carried every import.
   */
  private long importCount;

  private long carriedImportCount;

  /** What one destination has stored. The context's lock guards it. */
  private static final class DestinationState {
    /** It has the carried dependencies through this version. Any thread may read it. */
    volatile long storedVersion;

    /** That of its last write, until an acknowledgement. */
    @Nullable WriteToken lastToken;
  }

  /** Ends {@link #makeCurrent}. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  /** The token that one write carries. */
  public final class PendingWrite {
    private final @Nullable WriteDestination destination;
    private final WriteToken token;
    private final DestinationState state;
    private final long timeSequenceAtStart = observationTimes.getSequence();
    private final long omissionCountAtStart = omissionCount;
    private final long provisionalCountAtStart = provisionalOmissionCount;
    private final long importCountAtStart = importCount;
    private final long startedAtMs;

    private PendingWrite(@Nullable WriteDestination destination, long startedAtMs, long nowNanos) {
      this.destination = destination;
      this.startedAtMs = startedAtMs;
      expireCarried(nowNanos);
      state = destination == null ? new DestinationState() : getDestinationState(destination);
      if (state.lastToken == null || state.lastToken.getContextVersion() != version) {
        List<@Nullable Entry[]> unstored = new ArrayList<>(carriedSets.size());
        carriedSets.forEach(carried -> unstored.add(carried.copyEntriesAfter(state.storedVersion)));
        state.lastToken =
            new WriteToken(
                version,
                dependencies.copyEntries(),
                unstored,
                observationTimes.listOldest(),
                destination,
                isComplete());
      }
      token = state.lastToken;
    }

    /** Returns what the write must store atomically, or earlier in the same log. */
    public DependencyToken getToken() {
      return token.getToken();
    }

    /** Returns the encoding of {@link #getToken}. Other writes share it, so do not modify it. */
    public byte[] getEncodedToken() {
      return token.getEncodedToken();
    }

    /**
     * Replaces the carried dependencies by {@code position}, which covers the stored token. Call it
     * only for an acknowledged write to a log. Dependencies that were added or raised since {@link
     * #startWrite} stay.
     */
    public void recordAcknowledgement(PositionDependency position) {
      recordAcknowledgement(position, null);
    }

    /**
     * Also adds the start of this write to the {@link ObservationTimes} of {@code timeStreamId}.
     */
    public void recordTimedAcknowledgement(PositionDependency position, long timeStreamId) {
      recordAcknowledgement(position, ObservationTimes.createTime(timeStreamId, startedAtMs));
    }

    private void recordAcknowledgement(
        PositionDependency position, @Nullable PositionDependency time) {
      // One reply of a broker acknowledges thousands of writes, and the newest replaces the most.
      List<ExternalDependency> ownDependencies =
          destination == null || token.getContextVersion() <= state.storedVersion
              ? List.of()
              : getToken().dependencies().stream().filter(destination.ownDependencies()).toList();
      synchronized (DependencyContext.this) {
        if (token.getContextVersion() > state.storedVersion) {
          replaceDependencies(ownDependencies);
        }
        observationTimes.removeThroughSequence(timeSequenceAtStart);
        carriedOmissionCount = Math.max(carriedOmissionCount, omissionCountAtStart);
        if (!provisionalOmissions.isEmpty()) {
          provisionalOmissions.values().removeIf(number -> number <= provisionalCountAtStart);
        }
        carriedImportCount = Math.max(carriedImportCount, importCountAtStart);
        observedSinceMs = Math.max(observedSinceMs, startedAtMs);
        version++;
        addDependency(position);
        if (time != null) {
          addTime(time);
        }
      }
    }

    private void replaceDependencies(List<ExternalDependency> ownDependencies) {
      long startVersion = token.getContextVersion();
      state.storedVersion = startVersion;
      state.lastToken = null;
      List<ExternalDependency> replaced = dependencies.removeThroughSequence(startVersion);
      if (destination == null) {
        carriedSets.forEach(carried -> carried.expireThroughSequence(startVersion));
        return;
      }
      addCarried(replaced, destination, carriedItems);
      // These matter only if the destination is backed up, and then the position covers them.
      for (ExternalDependency dependency : ownDependencies) {
        if (dependency instanceof PositionDependency) {
          carriedPositions.expireDependency(dependency);
        } else {
          carriedItems.expireDependency(dependency);
          inheritedItems.expireDependency(dependency);
        }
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
    if (ObservationTimes.isTime(dependency)) {
      addTime((PositionDependency) dependency);
      return;
    }
    if (observedSinceMs == 0) {
      observedSinceMs = System.currentTimeMillis();
    }
    if (!dependencies.impliesDependency(dependency)
        && !dependencies.addDependency(dependency, ++version)) {
      recordOmission();
    }
  }

  /** Adds {@code position} together with a result of {@link ObservationTimes#createTime}. */
  public synchronized void addTimedDependency(
      PositionDependency position, PositionDependency time) {
    addDependency(position);
    addTime(time);
  }

  private void addTime(PositionDependency time) {
    if (observationTimes.addTime(time)) {
      version++;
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
    version++;
  }

  /** Acts like {@link #recordOmission}, for a {@code read} whose dependency is known at its end. */
  public synchronized void recordProvisionalOmission(Object read) {
    if (provisionalOmissions.put(read, ++provisionalOmissionCount) == null) {
      version++;
    }
  }

  /** Call it after adding the dependency of {@code read}. */
  public synchronized void withdrawOmission(Object read) {
    if (provisionalOmissions.remove(read) != null) {
      version++;
    }
  }

  /** Adds the dependencies of another context's token. */
  public synchronized void mergeToken(DependencyToken token) {
    if (!token.dependencies().stream()
        .allMatch(each -> dependencies.impliesDependency(each) || ObservationTimes.isTime(each))) {
      importCount++;
    }
    token.dependencies().forEach(this::addDependency);
    token.carriedDependencies().stream()
        .filter(ObservationTimes::isTime)
        .forEach(this::addDependency);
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
    addCarried(token.dependencies(), destination, inheritedItems);
  }

  /**
   * Acts like {@link #addCarriedDependencies(DependencyToken, WriteDestination)} for each of {@code
   * tokens}, oldest first. It merges them without the lock, so that a consumer delays no write.
   */
  public void addCarriedDependencies(List<DependencyToken> tokens, WriteDestination destination) {
    DependencyAccumulator positions = new DependencyAccumulator();
    Set<ExternalDependency> items = new LinkedHashSet<>();
    for (DependencyToken token : tokens) {
      for (ExternalDependency dependency : token.dependencies()) {
        if (dependency instanceof PositionDependency) {
          positions.addDependency(dependency);
        } else {
          // The newest are last.
          items.remove(dependency);
          items.add(dependency);
        }
      }
    }
    List<ExternalDependency> merged = new ArrayList<>(items);
    positions.copyDependencies(merged);
    synchronized (this) {
      addCarried(merged, destination, inheritedItems);
    }
  }

  private void addCarried(
      List<ExternalDependency> stored, WriteDestination destination, CarriedDependencies items) {
    long nowNanos = monotonicClock.getAsLong();
    for (ExternalDependency dependency : stored) {
      // The closure has checked a stored time with the write that has it.
      if (!ObservationTimes.isTime(dependency) && !destination.ownDependencies().test(dependency)) {
        (dependency instanceof PositionDependency ? carriedPositions : items)
            .addDependency(dependency, ++version, destination.id(), nowNanos);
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
      token = copyUncarried().getToken();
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

  /**
   * Waits until the logs of {@link #addItem} have this context's items, unless they are
   * unavailable. Call it before a write that stores no token, so that each later cut has them.
   */
  public void storeItems() {
    DependencyToken token;
    Map<Long, ItemLog> itemLogs;
    synchronized (this) {
      if (itemLogsByStreamId.isEmpty()) {
        return;
      }
      token = copyUncarried().getToken();
      itemLogs = Map.copyOf(itemLogsByStreamId);
    }
    Set<ItemDependency> previousItems = storedItems;
    Set<ItemDependency> loggedItems = new HashSet<>();
    itemLogs.forEach(
        (streamId, log) -> {
          List<ItemDependency> newItems = new ArrayList<>();
          for (ExternalDependency dependency : token.dependencies()) {
            if (dependency instanceof ItemDependency item && item.streamId() == streamId) {
              (previousItems.contains(item) ? loggedItems : newItems).add(item);
            }
          }
          if (!newItems.isEmpty() && log.storeItems(newItems).isPresent()) {
            loggedItems.addAll(newItems);
          }
        });
    storedItems = loggedItems;
  }

  /** Returns the size of {@link DependencyToken#dependencies} in {@link #getToken}. */
  public synchronized int getDependencyCount() {
    return dependencies.getDependencyCount();
  }

  /** Returns the token for another context. */
  public DependencyToken getToken() {
    List<ExternalDependency> exported = new ArrayList<>();
    WriteToken uncarried;
    synchronized (this) {
      expireCarried(monotonicClock.getAsLong());
      carriedSets.forEach(carried -> carried.visitExported(exported::add));
      exported.addAll(observationTimes.listOldest());
      uncarried = copyUncarried();
    }
    DependencyToken token = uncarried.getToken();
    return exported.isEmpty()
        ? token
        : new DependencyToken(token.dependencies(), token.isComplete(), exported);
  }

  /**
   * Returns the token for a write that is about to be sent to {@code destination}. A failed write
   * needs no further call.
   */
  public PendingWrite startWrite(WriteDestination destination) {
    return createPendingWrite(destination);
  }

  /** Acts like {@link #startWrite(WriteDestination)}, for a log that is certain to be backed up. */
  public PendingWrite startWrite() {
    return createPendingWrite(null);
  }

  private PendingWrite createPendingWrite(@Nullable WriteDestination destination) {
    long nowMs = System.currentTimeMillis();
    long nowNanos = monotonicClock.getAsLong();
    synchronized (this) {
      return new PendingWrite(destination, nowMs, nowNanos);
    }
  }

  private WriteToken copyUncarried() {
    return new WriteToken(
        version, dependencies.copyEntries(), List.of(), List.of(), null, isComplete());
  }

  private boolean isComplete() {
    return omissionCount == carriedOmissionCount && provisionalOmissions.isEmpty();
  }

  private void expireCarried(long nowNanos) {
    long expiryNanos = nowNanos - CARRIED_RETENTION.toNanos();
    for (CarriedDependencies carried : carriedSets) {
      if (carried.expireCarriedBefore(expiryNanos)) {
        version++;
      }
    }
  }

  private DestinationState getDestinationState(WriteDestination destination) {
    DestinationState state =
        statesByDestinationId.computeIfAbsent(destination.id(), id -> new DestinationState());
    if (statesByDestinationId.size() > MAX_DESTINATION_COUNT) {
      statesByDestinationId.remove(statesByDestinationId.keySet().iterator().next());
    }
    return state;
  }
}
