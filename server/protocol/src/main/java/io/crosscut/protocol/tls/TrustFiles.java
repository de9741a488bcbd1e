package io.crosscut.protocol.tls;

import static java.util.Objects.requireNonNullElse;

import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Compares two versions of a cluster's authorities or revocations. A rotation appends an authority,
 * and a retirement removes only earlier ones.
 */
final class TrustFiles {
  private TrustFiles() {}

  /** Returns the entries of {@code list} that none of {@code others} has. */
  static List<X509CRLEntry> listMissingEntries(X509CRL list, List<X509CRL> others) {
    List<X509CRLEntry> entries =
        new ArrayList<>(requireNonNullElse(list.getRevokedCertificates(), Set.of()));
    for (X509CRL other : others) {
      if (other.getIssuerX500Principal().equals(list.getIssuerX500Principal())) {
        entries.removeIf(entry -> other.getRevokedCertificate(entry.getSerialNumber()) != null);
      }
    }
    return entries;
  }

  /** Returns whether {@code authorities} precede the creation of the last of {@code others}. */
  static boolean lacksNewestAuthority(
      List<X509Certificate> authorities, List<X509Certificate> others) {
    return !others.isEmpty()
        && !authorities.contains(others.getLast())
        && (others.contains(authorities.getLast())
            || others
                .getLast()
                .getNotBefore()
                .toInstant()
                .isAfter(authorities.getLast().getNotBefore().toInstant()));
  }

  /**
   * Returns those of {@code authorities} that {@code others} lack although they have a later one.
   */
  static List<X509Certificate> listRetiredAuthorities(
      List<X509Certificate> authorities, List<X509Certificate> others) {
    int endIndex = others.stream().mapToInt(authorities::indexOf).reduce(0, Math::max);
    return authorities.subList(0, endIndex).stream()
        .filter(authority -> !others.contains(authority))
        .toList();
  }
}
