package io.crosscut.protocol.tls;

import com.fasterxml.jackson.annotation.JsonValue;
import io.crosscut.platform.AccessRole;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code certificates list}.
 *
 * @param role a node's role, {@code operator} or {@code authority}
 * @param accessRole only an operator's certificate has one
 */
public record CertificateStatus(
    String role,
    String name,
    @Nullable AccessRole accessRole,
    State state,
    @Nullable String serialNumber,
    @Nullable Instant expiresAt) {
  /** Whether a certificate is usable. */
  public enum State {
    VALID,
    /** A newer certificate exists. This one is accepted until it is retired. */
    SUPERSEDED,
    EXPIRING,
    EXPIRED,
    MISSING;

    public boolean needsRenewal() {
      return this != VALID && this != SUPERSEDED;
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static CertificateStatus create(
      String role, String name, X509Certificate certificate, boolean isSuperseded) {
    Instant expiry = certificate.getNotAfter().toInstant();
    Instant now = Instant.now();
    State state;
    if (isSuperseded) {
      state = State.SUPERSEDED;
    } else if (now.isAfter(expiry)) {
      state = State.EXPIRED;
    } else {
      state =
          now.plus(Credentials.EXPIRY_WARNING_PERIOD).isAfter(expiry)
              ? State.EXPIRING
              : State.VALID;
    }
    return new CertificateStatus(
        role,
        name,
        findAccessRole(certificate),
        state,
        certificate.getSerialNumber().toString(16),
        expiry);
  }

  private static @Nullable AccessRole findAccessRole(X509Certificate certificate) {
    try {
      return IdentityUri.readIdentity(certificate).accessRole();
    } catch (CertificateException authorityHasNoIdentity) {
      return null;
    }
  }
}
