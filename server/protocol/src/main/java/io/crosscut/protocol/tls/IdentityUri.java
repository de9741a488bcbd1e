package io.crosscut.protocol.tls;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.AgentNames;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A certificate's subject alternative name: {@code crosscut://CLUSTER_ID/ROLE/NAME}, followed by
 * {@code /ACCESS_ROLE} for an operator that is no administrator. A release without access roles
 * therefore refuses such a certificate.
 */
public final class IdentityUri {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "crosscut://(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
              + "/(coordinator|agent|standby|operator)/("
              + AgentNames.SYNTAX
              + ")(?:/(?<access>monitor|restore|host))?");

  private IdentityUri() {}

  static String formatIdentity(PeerIdentity identity) {
    AccessRole accessRole = identity.accessRole();
    return "crosscut://%s/%s/%s%s"
        .formatted(
            identity.clusterId(),
            identity.role(),
            identity.name(),
            accessRole == null || accessRole == AccessRole.ADMIN ? "" : "/" + accessRole);
  }

  public static PeerIdentity readIdentity(X509Certificate certificate) throws CertificateException {
    for (List<?> name :
        requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
      Matcher uri = SYNTAX.matcher(String.valueOf(name.get(1)));
      if (uri.matches()) {
        UUID clusterId = UUID.fromString(uri.group(1));
        Role role = Role.valueOf(uri.group(2).toUpperCase(Locale.ROOT));
        String accessName = uri.group("access");
        if (accessName == null) {
          return new PeerIdentity(clusterId, role, uri.group(3));
        } else if (role == Role.OPERATOR) {
          return new PeerIdentity(
              clusterId, role, uri.group(3), AccessRole.findByName(accessName).orElseThrow());
        }
      }
    }
    throw new CertificateException("the certificate names no Crosscut node or operator");
  }
}
