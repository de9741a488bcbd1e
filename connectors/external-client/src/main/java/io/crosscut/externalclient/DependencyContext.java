package io.crosscut.externalclient;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an application has seen, and so what its next write depends on (rule 24). The wrappers of
 * the database, queue and object store add to it and read it. Thread-safe; only {@link
 * #exportWaitToken} can wait for a server.
 *
 * <p>By default a whole process shares one context, so threads need no hand-off. A context for each
 * request gives shorter tokens, but tracks only what passes through that request.
 */
public final class DependencyContext {
  /**
   * A context omits dependencies beyond this size, and its token is then incomplete. Each
   * acknowledged log write empties the context, so only a long series of reads gets here.
   */
  public static final int MAX_DEPENDENCY_BYTES = 64 << 10;

  private static final DependencyContext PROCESS_CONTEXT = new DependencyContext();
  private static final ThreadLocal<@Nullable DependencyContext> THREAD_CONTEXT =
      new ThreadLocal<>();

  private final DependencyAccumulator dependencies = new DependencyAccumulator();

  private final Map<Long, ItemLog> itemLogsByStreamId = new HashMap<>();

  /** The token is complete while acknowledged writes have carried every omission. */
  private long omissionCount;

  private long carriedOmissionCount;
  private @Nullable DependencyToken cachedToken;

  /** No dependency was observed earlier; 0 before the first one. */
  private long observedSinceMs;

  /** Ends {@link #makeCurrent}. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  /** The token that one write carries. */
  public final class PendingWrite {
    private final DependencyToken token = DependencyContext.this.getToken();
    private final long omissionCountAtStart = omissionCount;
    private final long startedAtMs = System.currentTimeMillis();

    private PendingWrite() {}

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
        token.dependencies().forEach(dependencies::removeDependency);
        carriedOmissionCount = Math.max(carriedOmissionCount, omissionCountAtStart);
        observedSinceMs = Math.max(observedSinceMs, startedAtMs);
        cachedToken = null;
        addDependency(position);
      }
    }
  }

  /** Creates an empty context, such as for one request. */
  public DependencyContext() {}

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

  /** Adds the dependencies of another context's token. */
  public synchronized void mergeToken(DependencyToken token) {
    token.dependencies().forEach(this::addDependency);
    if (!token.isComplete()) {
      recordOmission();
    }
  }

  /** Adds the result of {@link #exportToken}, or throws {@link InvalidDependencyTokenException}. */
  public void importToken(String text) {
    mergeToken(DependencyToken.decodeText(text));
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
      startMs = observedSinceMs;
      token = getToken();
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

  public synchronized DependencyToken getToken() {
    if (cachedToken == null) {
      cachedToken =
          new DependencyToken(
              dependencies.listDependencies(), omissionCount == carriedOmissionCount);
    }
    return cachedToken;
  }

  /**
   * Returns the token for a write that is about to be sent. A failed write needs no further call.
   */
  public synchronized PendingWrite startWrite() {
    return new PendingWrite();
  }
}
