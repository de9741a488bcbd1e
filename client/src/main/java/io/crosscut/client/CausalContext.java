package io.crosscut.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the greatest timestamp that an application has seen, and proofs of the writes that it has
 * seen. Share one instance among the threads and service clients of a process, and {@linkplain
 * #createScope create a scope} for each unit of work that ends in a wait. Thread-safe; never reads
 * a clock.
 */
public final class CausalContext {
  /** Keeps the token of a process, which can name many connections, within an 8 KiB header. */
  static final int MAX_PROCESS_PROOF_COUNT = 128;

  /** The greatest size of {@link #listScopeImports}. */
  public static final int MAX_SCOPE_IMPORT_COUNT = 1024;

  private final UUID clusterId;
  private final int timeline;
  private final GreatestTimestamp greatest;
  private final ScopeImports scopeImports;
  private final @Nullable CausalContext parent;

  /** Guarded by itself. */
  private final ProofSet proofs = new ProofSet();

  /**
   * In a process's context, the proofs of its replies, which no import can displace. Guarded by
   * {@link #proofs}.
   */
  private final ProofSet replyProofs = new ProofSet();

  /** The proofs of every {@link #importOrdering} of the process, which no token names. */
  private final RecentProofs orderingProofs;

  /** The imports for which the {@link #proofs} of the process had no room. */
  private final RecentProofs overflowProofs;

  /** Guarded by {@link #proofs}. */
  private boolean hasExportedToken;

  /** Is implied by {@link #proofs}. The replies of one group commit have the same proof. */
  private volatile @Nullable WriteProof lastProof;

  /** Creates the context of a process. */
  public CausalContext(UUID clusterId, int timeline) {
    this.clusterId = clusterId;
    this.timeline = timeline;
    greatest = new GreatestTimestamp(null);
    scopeImports = new ScopeImports(greatest);
    orderingProofs = new RecentProofs();
    overflowProofs = new RecentProofs();
    parent = null;
  }

  private CausalContext(CausalContext parent) {
    clusterId = parent.clusterId;
    timeline = parent.timeline;
    greatest = new GreatestTimestamp(parent.greatest);
    scopeImports = parent.scopeImports;
    orderingProofs = parent.orderingProofs;
    overflowProofs = parent.overflowProofs;
    this.parent = parent;
  }

  /**
   * Returns a context for one unit of work, such as a payment. Its writes follow every reply to the
   * process and every import of this context, but its tokens name only the writes that are seen
   * through it. So they are short, and a write that other work has lost does not keep them from
   * being confirmed. This context's tokens also name those writes.
   *
   * <p>An authentic token that the scope imports orders all later writes of the process. A forged
   * one fails every later write of the scope, and no other. Until a service has verified it, tokens
   * of other contexts have it among their {@link CausalToken#unverifiedImports}.
   */
  public CausalContext createScope() {
    return new CausalContext(this);
  }

  /** Returns the timestamp that the next request must carry. */
  public HybridTimestamp getTimestamp() {
    return greatest.getTimestamp();
  }

  /**
   * Merges a reply. Call it before the application can see that reply.
   *
   * @param timestamp the service's clock, which it read after {@code proof}
   * @param proof the end of the service's log, which it read after the reply's data
   */
  public void observeReply(HybridTimestamp timestamp, WriteProof proof) {
    greatest.addReply(timestamp);
    if (!proof.equals(lastProof)) {
      addProofs(List.of(proof), /* isComplete= */ true, /* isImport= */ false);
      addReplyProof(proof);
      lastProof = proof;
    }
  }

  /** Merges a reply that has no proof. No wait confirms a later token of this context. */
  public void observeTimestamp(HybridTimestamp timestamp) {
    greatest.addUnverifiedReply(timestamp);
    addProofs(List.of(), /* isComplete= */ false, /* isImport= */ false);
  }

  /** Returns the proofs of this context, for a service client to present to their sources. */
  public List<WriteProof> listProofs() {
    synchronized (proofs) {
      Set<WriteProof> listed = new LinkedHashSet<>(proofs.listProofs());
      listed.addAll(replyProofs.listProofs());
      if (parent == null) {
        listed.addAll(overflowProofs.listProofs());
      }
      return List.copyOf(listed);
    }
  }

  /** Returns the proofs that a service client must send before its next write. */
  public List<WriteProof> listDependencies() {
    List<WriteProof> dependencies = new ArrayList<>(listProofs());
    dependencies.addAll(orderingProofs.listProofs());
    return dependencies;
  }

  /** Returns a count that grows whenever {@link #listDependencies} gains one. Takes no lock. */
  public long getProofVersion() {
    return proofs.getVersion()
        + replyProofs.getVersion()
        + orderingProofs.getVersion()
        + overflowProofs.getVersion();
  }

  /**
   * Merges a reply in which a service states that its log contains {@code contained}. Those proofs
   * are then implied by the reply's, so the context neither grows with each connection nor keeps a
   * proof until its fingerprint has expired.
   *
   * @param timestamp as in {@link #observeReply}
   * @param successor the end of that service's log, which it read after it checked {@code
   *     contained}
   */
  public void replaceProofs(
      Set<WriteProof> contained, HybridTimestamp timestamp, WriteProof successor) {
    if (!contained.isEmpty()) {
      greatest.addReply(timestamp);
      synchronized (proofs) {
        proofs.removeProofs(successor.source(), contained::contains);
        proofs.addProof(successor);
        replyProofs.removeProofs(successor.source(), contained::contains);
        replyProofs.addProof(successor);
        overflowProofs.removeProofs(contained);
      }
    }
  }

  /** Returns whether {@link #replaceProofs} is urgent to keep this context's tokens complete. */
  public boolean needsFewerProofs() {
    synchronized (proofs) {
      return hasExportedToken && proofs.getProofCount() > getMaxProofCount() * 3 / 4;
    }
  }

  /**
   * Returns a string that names the writes seen here so far, and makes the writes of its importer
   * follow them.
   */
  public String exportToken() {
    CausalToken token;
    List<HybridTimestamp> imports;
    synchronized (proofs) {
      hasExportedToken = true;
      // A timestamp is merged before its proof, so these cover every proof. An import is removed
      // only after the reply that verifies it was merged, so the imports are read first.
      imports = listScopeImports();
      token =
          proofs.isComplete() && proofs.getProofCount() <= getMaxProofCount()
              ? new CausalToken(
                  clusterId, timeline, getTimestamp(), /* isComplete= */ true, proofs.listProofs())
              : CausalToken.createIncomplete(
                  clusterId, timeline, getTimestamp(), proofs.listProofs());
    }
    return token.attachImports(imports).encode();
  }

  /**
   * Merges a token that another context exported. Later writes follow the writes that it names, and
   * later tokens name those too.
   *
   * @throws EndedTimelineException if it is from before a failover
   * @throws InvalidTokenException if it is corrupt, of another cluster or of a later timeline
   */
  public void importToken(String encodedToken) {
    CausalToken token = parseToken(encodedToken);
    if (token.timeline() < timeline) {
      throw new EndedTimelineException(token.timeline(), timeline);
    }
    addImport(token);
    addProofs(token.proofs(), token.isComplete(), /* isImport= */ true);
  }

  /**
   * Makes later writes follow those of a token, but does not make later tokens name them: their
   * loss flags the cuts with those writes, and fails no wait. A token from before a failover has no
   * effect.
   *
   * @throws InvalidTokenException if it is corrupt, of another cluster or of a later timeline
   */
  public void importOrdering(String encodedToken) {
    CausalToken token = parseToken(encodedToken);
    if (token.timeline() == timeline) {
      addImport(token);
      token.proofs().forEach(orderingProofs::addProof);
    }
  }

  /**
   * Replaces the imports of a process's context by a timestamp that covers all authentic ones,
   * after a service has refused one as forged. Does nothing in a scope, which is never continued
   * without its imports.
   *
   * @param refused the timestamp of the refused write
   * @param clockReader reads the clock of every source of the cluster, and returns the greatest
   * @return fails if {@code clockReader} does; the imports then remain
   */
  public CompletableFuture<?> replaceImports(
      HybridTimestamp refused, Supplier<CompletableFuture<HybridTimestamp>> clockReader) {
    return greatest.replaceImports(refused, clockReader);
  }

  /**
   * Returns the timestamps that a service client must present before its next request, so that the
   * authentic imports of any scope order every write. The instance changes with its content.
   */
  public List<HybridTimestamp> listScopeImports() {
    return scopeImports.listImports();
  }

  /**
   * Merges a service's verdict on a result of {@link #listScopeImports}.
   *
   * @param checked that result
   * @param verified an authentic timestamp with at least the epoch of each authentic import
   */
  public void resolveScopeImports(List<HybridTimestamp> checked, HybridTimestamp verified) {
    greatest.addReply(verified);
    scopeImports.removeImports(checked);
  }

  private void addImport(CausalToken token) {
    greatest.addImport(token.timestamp());
    if (parent != null) {
      scopeImports.addImport(token.timestamp());
    }
    token.unverifiedImports().forEach(scopeImports::addImport);
  }

  private CausalToken parseToken(String encodedToken) {
    CausalToken token = CausalToken.parse(encodedToken).requireCluster(clusterId);
    if (token.timeline() > timeline) {
      throw new InvalidTokenException(
          "the causal token belongs to timeline "
              + token.timeline()
              + ", but this client uses timeline "
              + timeline
              + "; update its configuration to the promoted services");
    }
    return token;
  }

  private int getMaxProofCount() {
    return parent == null ? MAX_PROCESS_PROOF_COUNT : CausalToken.MAX_PROOF_COUNT;
  }

  private void addReplyProof(WriteProof proof) {
    if (parent != null) {
      parent.addReplyProof(proof);
    } else {
      synchronized (proofs) {
        replyProofs.addProof(proof);
      }
    }
  }

  private void addProofs(List<WriteProof> added, boolean isComplete, boolean isImport) {
    synchronized (proofs) {
      if (!isComplete) {
        proofs.markIncomplete();
      }
      for (WriteProof proof : added) {
        if (!proofs.addProof(proof) && isImport && parent == null) {
          overflowProofs.addProof(proof);
        }
      }
    }
    if (parent != null) {
      parent.addProofs(added, isComplete, isImport);
    }
  }
}
