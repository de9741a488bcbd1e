package io.crosscut.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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
  private final DependencyVersions versions;
  private final @Nullable CausalContext parent;

  /** The context of the process, which is this or its outermost parent. */
  private final CausalContext process;

  /** Guarded by itself. */
  private final ProofSet replyProofs;

  /**
   * An import is merged before a service has verified it, and can be forged. So it is kept apart,
   * where it cannot replace the proof of a reply. Guarded by {@link #replyProofs}.
   */
  private final ProofSet importedProofs;

  /** The proofs of every {@link #importOrdering} of the process, which no token names. */
  private final RecentProofs orderingProofs;

  /** The imports for which the {@link #importedProofs} of the process had no room. */
  private final RecentProofs overflowProofs;

  /** The version of the last dependency of this context or its scopes that no token names. */
  private final AtomicLong unnamedVersion = new AtomicLong();

  /** The greatest argument of {@link #confirmDependencies} of this context and its scopes. */
  private final AtomicLong loggedVersion = new AtomicLong();

  /** Guarded by {@link #replyProofs}. */
  private boolean hasExportedToken;

  /** Is implied by {@link #replyProofs}. The replies of one group commit have the same proof. */
  private volatile @Nullable WriteProof lastProof;

  /** Creates the context of a process that only passes tokens on, or waits for them. */
  public CausalContext(UUID clusterId, int timeline) {
    this(clusterId, timeline, null);
  }

  /**
   * Creates the context of a process.
   *
   * @param verifier that of the process's service client, if it has one
   */
  public CausalContext(UUID clusterId, int timeline, @Nullable ImportVerifier verifier) {
    this.clusterId = clusterId;
    this.timeline = timeline;
    greatest = new GreatestTimestamp(null);
    scopeImports = new ScopeImports(greatest, verifier);
    versions = new DependencyVersions();
    replyProofs =
        new ProofSet(
            WriteProof::implies, versions::incrementVersion, /* keepsPredecessors= */ true);
    importedProofs =
        new ProofSet(
            WriteProof::impliesInSameRun,
            versions::incrementVersion,
            /* keepsPredecessors= */ false);
    orderingProofs = new RecentProofs(versions, loggedVersion::get);
    overflowProofs = new RecentProofs(versions, loggedVersion::get);
    parent = null;
    process = this;
  }

  private CausalContext(CausalContext parent) {
    clusterId = parent.clusterId;
    timeline = parent.timeline;
    greatest = new GreatestTimestamp(parent.greatest);
    scopeImports = parent.scopeImports;
    versions = parent.versions;
    replyProofs = new ProofSet(WriteProof::implies, () -> 1, /* keepsPredecessors= */ false);
    importedProofs =
        new ProofSet(WriteProof::impliesInSameRun, () -> 1, /* keepsPredecessors= */ false);
    orderingProofs = parent.orderingProofs;
    overflowProofs = parent.overflowProofs;
    this.parent = parent;
    process = parent.process;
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
      addReplyProof(proof);
      lastProof = proof;
    }
  }

  /**
   * Merges a reply that has no proof. No wait confirms a later token of this context, and the next
   * write is untracked.
   */
  public void observeTimestamp(HybridTimestamp timestamp) {
    greatest.addUnverifiedReply(timestamp);
    addImportedProofs(List.of(), /* isComplete= */ false);
  }

  /** Returns the proofs of this context, for a service client to present to their sources. */
  public List<WriteProof> listProofs() {
    synchronized (replyProofs) {
      Set<WriteProof> listed = new LinkedHashSet<>(listNamedProofs());
      if (parent == null) {
        overflowProofs.visitProofsAfter(0, listed::add);
      }
      return List.copyOf(listed);
    }
  }

  /** Returns the proofs of the process, which a service client must send before its next write. */
  public List<WriteProof> listDependencies() {
    List<WriteProof> dependencies = new ArrayList<>(process.listProofs());
    orderingProofs.visitProofsAfter(0, dependencies::add);
    return dependencies;
  }

  /**
   * Returns those of {@link #listDependencies} that the process has gained since {@link
   * #getProofVersion} returned {@code proofVersion}, in any order and possibly repeated.
   */
  public List<WriteProof> listDependenciesAfter(long proofVersion) {
    List<WriteProof> dependencies = new ArrayList<>();
    synchronized (process.replyProofs) {
      process.visitNamedProofsAfter(proofVersion, dependencies::add);
      overflowProofs.visitProofsAfter(proofVersion, dependencies::add);
    }
    orderingProofs.visitProofsAfter(proofVersion, dependencies::add);
    return dependencies;
  }

  /**
   * Returns a count that grows whenever {@link #listDependencies} gains one, and whenever {@link
   * #findDropVersion} grows. Takes no lock.
   */
  public long getProofVersion() {
    return versions.getVersion();
  }

  /**
   * Returns the proof version at which the process last dropped a dependency, or 0 if a service has
   * logged that. Call it after {@link #listDependencies}. Whenever it has grown, a service client
   * must declare the next write of each connection untracked (rule 22).
   */
  public long findDropVersion() {
    long dropVersion = versions.getDropVersion();
    return dropVersion > process.loggedVersion.get() ? dropVersion : 0;
  }

  /**
   * Records that a write of this context has appended a record, with which its service has logged
   * the dependencies. Later writes depend on that record, so these proofs may now be removed. Call
   * it after {@link #observeReply}.
   *
   * @param proofVersion {@link #getProofVersion} from before the write was first sent
   */
  public void confirmDependencies(long proofVersion) {
    if (proofVersion > loggedVersion.get()) {
      loggedVersion.accumulateAndGet(proofVersion, Math::max);
    }
    if (parent != null) {
      parent.confirmDependencies(proofVersion);
    }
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
      synchronized (replyProofs) {
        importedProofs.removeProofs(successor.source(), contained::contains);
        replyProofs.removeProofs(successor.source(), contained::contains);
        addReplyProof(successor);
        overflowProofs.removeProofs(contained);
      }
    }
  }

  /** Returns whether {@link #replaceProofs} is urgent to keep this context's tokens complete. */
  public boolean needsFewerProofs() {
    synchronized (replyProofs) {
      return hasExportedToken
          && replyProofs.getProofCount() + importedProofs.getProofCount()
              > getMaxProofCount() * 3 / 4;
    }
  }

  /**
   * Returns a string that names the writes seen here so far, and makes the writes of its importer
   * follow them.
   */
  public String exportToken() {
    CausalToken token;
    List<HybridTimestamp> imports;
    // A write's proof is merged before it raises loggedVersion, so that is read first.
    boolean hasUnnamedDependencies = unnamedVersion.get() > loggedVersion.get();
    synchronized (replyProofs) {
      hasExportedToken = true;
      // A timestamp is merged before its proof, so these cover every proof. An import is removed
      // only after the reply that verifies it was merged, so the imports are read first.
      imports = listScopeImports();
      List<WriteProof> proofs = listNamedProofs();
      token =
          replyProofs.isComplete()
                  && importedProofs.isComplete()
                  && proofs.size() <= getMaxProofCount()
              ? new CausalToken(clusterId, timeline, getTimestamp(), /* isComplete= */ true, proofs)
              : CausalToken.createIncomplete(clusterId, timeline, getTimestamp(), proofs);
    }
    return token.attachImports(imports, hasUnnamedDependencies).encode();
  }

  /**
   * Merges a token that another context exported. Later writes follow the writes that it names, and
   * later tokens name those too. At a limit of unverified imports, it waits for their verification.
   *
   * @throws EndedTimelineException if it is from before a failover
   * @throws InvalidTokenException if it is corrupt, of another cluster or of a later timeline
   * @throws UnverifiedImportException if it needs a verification that has failed
   */
  public void importToken(String encodedToken) {
    CausalToken token = parseToken(encodedToken);
    if (token.timeline() < timeline) {
      throw new EndedTimelineException(token.timeline(), timeline);
    }
    addImport(token);
    addImportedProofs(token.proofs(), token.isComplete());
    if (token.hasUnnamedDependencies()) {
      versions.recordDrop();
      recordUnnamedDependency(versions.getVersion());
    }
  }

  /**
   * Makes later writes follow those of a token, but does not make later tokens name them: their
   * loss flags the cuts with those writes, and fails no wait. A token from before a failover has no
   * effect.
   *
   * @throws InvalidTokenException if it is corrupt, of another cluster or of a later timeline
   * @throws UnverifiedImportException as {@link #importToken} does
   */
  public void importOrdering(String encodedToken) {
    CausalToken token = parseToken(encodedToken);
    if (token.timeline() == timeline) {
      addImport(token);
      token.proofs().forEach(orderingProofs::addProof);
      boolean omitsProofs = !token.isComplete() || token.hasUnnamedDependencies();
      if (omitsProofs) {
        versions.recordDrop();
      }
      if (omitsProofs || !token.proofs().isEmpty()) {
        recordUnnamedDependency(versions.incrementVersion());
      }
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
    scopeImports.resolveImports(checked, verified);
  }

  private void addImport(CausalToken token) {
    List<HybridTimestamp> imports = new ArrayList<>(token.unverifiedImports());
    if (parent != null) {
      imports.add(token.timestamp());
    }
    // First, because it can refuse the token.
    scopeImports.addImports(imports, token.findMaxOmittedEpoch());
    greatest.addImport(token.timestamp());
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

  /** Returns the proofs for a token, by source. The caller holds the lock of replyProofs. */
  private List<WriteProof> listNamedProofs() {
    List<WriteProof> proofs = new ArrayList<>();
    visitNamedProofsAfter(0, proofs::add);
    proofs.sort(Comparator.comparing(WriteProof::source));
    return proofs;
  }

  /** The caller holds the lock of replyProofs. */
  private void visitNamedProofsAfter(long version, Consumer<WriteProof> visitor) {
    replyProofs.visitProofsAfter(version, visitor);
    importedProofs.visitProofsAfter(
        version,
        imported -> {
          if (!replyProofs.impliesProof(imported)) {
            visitor.accept(imported);
          }
        });
  }

  private void addReplyProof(WriteProof proof) {
    synchronized (replyProofs) {
      if (!replyProofs.addProof(proof) && parent == null) {
        versions.recordDrop();
      }
    }
    if (parent != null) {
      parent.addReplyProof(proof);
    }
  }

  private void addImportedProofs(List<WriteProof> added, boolean isComplete) {
    synchronized (replyProofs) {
      if (!isComplete) {
        importedProofs.markIncomplete();
      }
      for (WriteProof proof : added) {
        if (!replyProofs.impliesProof(proof) && !importedProofs.addProof(proof) && parent == null) {
          overflowProofs.addProof(proof);
        }
      }
    }
    if (parent != null) {
      parent.addImportedProofs(added, isComplete);
    } else if (!isComplete) {
      versions.recordDrop();
    }
  }

  private void recordUnnamedDependency(long version) {
    unnamedVersion.accumulateAndGet(version, Math::max);
    if (parent != null) {
      parent.recordUnnamedDependency(version);
    }
  }
}
