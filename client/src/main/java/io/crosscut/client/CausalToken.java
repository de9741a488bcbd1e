package io.crosscut.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * A timestamp and the writes behind it, with the cluster and timeline in which they have a meaning.
 *
 * @param isComplete {@code proofs} name every write that the context has seen. No wait confirms an
 *     incomplete token
 * @param unverifiedImports later timestamps that other scopes of the exporter have imported. They
 *     can be forged, so they order the importer's writes only if a service finds them authentic
 * @param hasUnnamedDependencies the exporter depends on writes that {@code proofs} omit, and that
 *     no service has logged as a dependency of those. The importer's next write is then untracked
 */
public record CausalToken(
    UUID clusterId,
    int timeline,
    HybridTimestamp timestamp,
    boolean isComplete,
    List<WriteProof> proofs,
    List<HybridTimestamp> unverifiedImports,
    boolean hasUnnamedDependencies) {
  /** A context with more proofs exports an incomplete token. */
  public static final int MAX_PROOF_COUNT = 512;

  /** Keeps the largest token of a process within an 8 KiB header. */
  private static final int MAX_UNVERIFIED_IMPORT_COUNT = 7;

  /**
   * A token with this many unverified imports may have omitted lesser ones. One more entry encodes
   * {@link #hasUnnamedDependencies}, as an import of {@link HybridTimestamp#ZERO}.
   */
  static final int FULL_IMPORT_COUNT = MAX_UNVERIFIED_IMPORT_COUNT - 1;

  /**
   * An unverified import is encoded as a repetition of the last proof, which every reader of
   * version 2 accepts and drops as implied. This is the high half of that entry's MAC.
   */
  private static final int IMPORT_TAG = 0x58494D50;

  /**
   * Replaces the last proof in a token without one. An importer of an earlier release keeps it as a
   * proof, so it can be at any index of that one's tokens.
   */
  private static final WriteProof PLACEHOLDER_PROOF = new WriteProof("/", 0, 0, 0, 0, 0, 0);

  private static final byte VERSION = 2;

  /** Release 1.0.0 wrote it. Its fields end after the timestamp. */
  private static final byte TIMESTAMP_ONLY_VERSION = 1;

  private static final int FIXED_BYTES =
      2 + 2 * Long.BYTES + 2 * Integer.BYTES + HybridTimestamp.BYTES;
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_PROOF_BYTES =
      1 + WriteProof.MAX_SOURCE_LENGTH + 3 * (MAX_VARINT_BYTES + Long.BYTES);

  /** No encoded token is longer. */
  public static final int MAX_ENCODED_LENGTH =
      (FIXED_BYTES + MAX_PROOF_COUNT * MAX_PROOF_BYTES + 2) / 3 * 4;

  public CausalToken {
    if (proofs.size() > MAX_PROOF_COUNT) {
      throw new IllegalArgumentException(proofs.size() + " proofs exceed " + MAX_PROOF_COUNT);
    }
    int importCapacity =
        Math.min(MAX_UNVERIFIED_IMPORT_COUNT, MAX_PROOF_COUNT - proofs.size())
            - (hasUnnamedDependencies ? 1 : 0);
    if (unverifiedImports.size() > importCapacity) {
      throw new IllegalArgumentException(
          unverifiedImports.size() + " unverified imports exceed " + importCapacity);
    }
    proofs = List.copyOf(proofs);
    unverifiedImports = List.copyOf(unverifiedImports);
  }

  /** Creates a token whose proofs name every dependency. */
  public CausalToken(
      UUID clusterId,
      int timeline,
      HybridTimestamp timestamp,
      boolean isComplete,
      List<WriteProof> proofs,
      List<HybridTimestamp> unverifiedImports) {
    this(clusterId, timeline, timestamp, isComplete, proofs, unverifiedImports, false);
  }

  /** Creates a token without unverified imports. */
  public CausalToken(
      UUID clusterId,
      int timeline,
      HybridTimestamp timestamp,
      boolean isComplete,
      List<WriteProof> proofs) {
    this(clusterId, timeline, timestamp, isComplete, proofs, List.of());
  }

  /** Creates a token that orders writes, and that no wait confirms. */
  public CausalToken(UUID clusterId, int timeline, HybridTimestamp timestamp) {
    this(clusterId, timeline, timestamp, /* isComplete= */ false, List.of());
  }

  /**
   * Returns a token that no wait confirms. It has the newest of {@code proofs}, which are still
   * dependencies of its importer's writes.
   */
  static CausalToken createIncomplete(
      UUID clusterId, int timeline, HybridTimestamp timestamp, List<WriteProof> proofs) {
    return new CausalToken(
        clusterId,
        timeline,
        timestamp,
        /* isComplete= */ false,
        proofs.stream()
            .sorted(Comparator.comparingLong(WriteProof::epoch))
            .skip(Math.max(0, proofs.size() - CausalContext.MAX_PROCESS_PROOF_COUNT))
            // The encoding omits a repeated name.
            .sorted(Comparator.comparing(WriteProof::source))
            .toList());
  }

  /**
   * Returns this token with the greatest of {@code sortedImports} that have a later epoch. The
   * result is incomplete if they do not fit beside the proofs, because it must order its importer.
   */
  CausalToken attachImports(List<HybridTimestamp> sortedImports, boolean hasUnnamed) {
    List<HybridTimestamp> imports =
        sortedImports.stream()
            .skip(Math.max(0, sortedImports.size() - FULL_IMPORT_COUNT))
            .filter(imported -> imported.epoch() > timestamp.epoch())
            .toList();
    return proofs.size() + imports.size() + (hasUnnamed ? 1 : 0) <= MAX_PROOF_COUNT
        ? new CausalToken(clusterId, timeline, timestamp, isComplete, proofs, imports, hasUnnamed)
        : createIncomplete(clusterId, timeline, timestamp, proofs)
            .attachImports(imports, hasUnnamed);
  }

  /**
   * Returns the greatest epoch that an import can have for which this token had no space, or 0.
   * Forged imports can have taken that space, so the omitted one can be the only authentic import.
   */
  long findMaxOmittedEpoch() {
    return unverifiedImports.size() < FULL_IMPORT_COUNT
        ? 0
        : Collections.min(unverifiedImports).epoch();
  }

  /**
   * Returns the first epoch whose cut can have every write that this token names. That can follow
   * the timestamp: a process's token names the imports of its scopes before they are verified.
   */
  public long findGreatestEpoch() {
    return proofs.stream().mapToLong(WriteProof::epoch).reduce(timestamp.epoch(), Math::max);
  }

  /** Returns the token as URL-safe Base64, for HTTP and message headers. */
  public String encode() {
    List<WriteProof> entries = new ArrayList<>(proofs);
    unverifiedImports.forEach(imported -> entries.add(encodeImport(imported)));
    if (hasUnnamedDependencies) {
      entries.add(encodeImport(HybridTimestamp.ZERO));
    }
    ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + entries.size() * MAX_PROOF_BYTES);
    output
        .put(VERSION)
        .putLong(clusterId.getMostSignificantBits())
        .putLong(clusterId.getLeastSignificantBits())
        .putInt(timeline);
    timestamp.writeTo(output);
    output.put((byte) (isComplete ? 1 : 0));
    String previousSource = "";
    for (WriteProof proof : entries) {
      String name = proof.source().equals(previousSource) ? "" : proof.source();
      previousSource = proof.source();
      output.put((byte) name.length()).put(name.getBytes(US_ASCII));
      writeVarint(output, proof.position());
      output.putLong(proof.fingerprint());
      writeVarint(output, proof.epoch());
      writeVarint(output, proof.savedEpoch());
      output.putLong(proof.mac()).putLong(proof.connectionId());
    }
    output.putInt(computeChecksum(output.array(), output.position()));
    return encodeBase64(Arrays.copyOf(output.array(), output.position()));
  }

  /** Parses the result of {@link #encode}, or throws {@link InvalidTokenException}. */
  public static CausalToken parse(String text) {
    try {
      return decode(text);
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new InvalidTokenException(
          "the causal token is corrupt ("
              + requireNonNullElse(e.getMessage(), "a field is truncated")
              + "); pass the exported string unchanged",
          e);
    }
  }

  /**
   * Returns this token if it belongs to {@code expectedClusterId}.
   *
   * @param expectedClusterId the {@code cluster_id} of the caller
   * @return this token
   * @throws InvalidTokenException if it belongs to another cluster, which includes a restored copy
   */
  public CausalToken requireCluster(UUID expectedClusterId) {
    if (!clusterId.equals(expectedClusterId)) {
      throw new InvalidTokenException(
          "the causal token belongs to cluster "
              + clusterId
              + ", not to cluster "
              + expectedClusterId
              + "; do not pass tokens between clusters, or between production and a restored copy");
    }
    return this;
  }

  /**
   * Returns this token if a wait for it has a meaning.
   *
   * @throws InvalidTokenException if its context had seen no reply and imported no write
   */
  public CausalToken requireWrites() {
    if (proofs.isEmpty() && isComplete) {
      throw new InvalidTokenException(
          "the causal token is empty; export it after the writes are acknowledged, from the client"
              + " or scope that made them");
    }
    return this;
  }

  private static CausalToken decode(String text) {
    if (text.length() > MAX_ENCODED_LENGTH) {
      throw new IllegalArgumentException(
          "length " + text.length() + " exceeds " + MAX_ENCODED_LENGTH);
    }
    byte[] bytes = Base64.getUrlDecoder().decode(text);
    int bodyBytes = bytes.length - Integer.BYTES;
    // The decoder ignores padding and the unused bits of the last character.
    if (bodyBytes < 0
        || ByteBuffer.wrap(bytes).getInt(bodyBytes) != computeChecksum(bytes, bodyBytes)
        || !encodeBase64(bytes).equals(text)) {
      throw new IllegalArgumentException("checksum mismatch");
    }
    ByteBuffer input = ByteBuffer.wrap(bytes, 0, bodyBytes);
    byte version = input.get();
    if (version != VERSION && version != TIMESTAMP_ONLY_VERSION) {
      throw new IllegalArgumentException("version " + version + ", expected " + VERSION);
    }
    UUID clusterId = new UUID(input.getLong(), input.getLong());
    int timeline = input.getInt();
    HybridTimestamp timestamp = HybridTimestamp.readFrom(input);
    if (version == TIMESTAMP_ONLY_VERSION) {
      return new CausalToken(clusterId, timeline, timestamp);
    }
    boolean isComplete = input.get() == 1;
    List<WriteProof> proofs = new ArrayList<>();
    List<HybridTimestamp> imports = new ArrayList<>();
    for (WriteProof entry : decodeProofs(input)) {
      if (isImport(entry, getRepeatedProof(proofs)) || isImport(entry, PLACEHOLDER_PROOF)) {
        imports.add(new HybridTimestamp(entry.epoch(), entry.savedEpoch(), (int) entry.mac()));
      } else {
        proofs.add(entry);
      }
    }
    boolean hasUnnamed = imports.remove(HybridTimestamp.ZERO);
    return new CausalToken(clusterId, timeline, timestamp, isComplete, proofs, imports, hasUnnamed);
  }

  private WriteProof encodeImport(HybridTimestamp imported) {
    WriteProof repeated = getRepeatedProof(proofs);
    return new WriteProof(
        repeated.source(),
        repeated.position(),
        repeated.fingerprint(),
        imported.epoch(),
        imported.physicalMicros(),
        (long) IMPORT_TAG << Integer.SIZE | imported.logicalCounter(),
        repeated.connectionId());
  }

  private static boolean isImport(WriteProof entry, WriteProof repeated) {
    return entry.mac() >>> Integer.SIZE == IMPORT_TAG
        && entry.source().equals(repeated.source())
        && repeated.implies(entry);
  }

  private static WriteProof getRepeatedProof(List<WriteProof> proofs) {
    return proofs.isEmpty() ? PLACEHOLDER_PROOF : proofs.get(proofs.size() - 1);
  }

  private static List<WriteProof> decodeProofs(ByteBuffer input) {
    List<WriteProof> proofs = new ArrayList<>();
    String source = "";
    while (input.hasRemaining()) {
      byte[] name = new byte[Byte.toUnsignedInt(input.get())];
      input.get(name);
      source = name.length == 0 ? source : new String(name, US_ASCII);
      proofs.add(
          new WriteProof(
              source,
              readVarint(input),
              input.getLong(),
              readVarint(input),
              readVarint(input),
              input.getLong(),
              input.getLong()));
    }
    return proofs;
  }

  /** Writes unsigned LEB128. */
  private static void writeVarint(ByteBuffer output, long value) {
    long rest = value;
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      output.put((byte) (rest | 0x80));
    }
    output.put((byte) rest);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int index = 0; index < MAX_VARINT_BYTES; index++) {
      byte next = input.get();
      value |= (next & 0x7FL) << (7 * index);
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("an integer exceeds " + MAX_VARINT_BYTES + " bytes");
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static int computeChecksum(byte[] bytes, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, byteCount);
    return (int) checksum.getValue();
  }
}
