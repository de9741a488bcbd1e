package io.crosscut.protocol.tls;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.Names;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A certificate's subject alternative name: {@code crosscut://CLUSTER_ID/ROLE/NAME}. */
public final class IdentityUri {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "crosscut://(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
              + "/(coordinator|agent|standby|operator)/("
              + Names.SYNTAX
              + ")");

  private IdentityUri() {}

  static String formatIdentity(PeerIdentity identity) {
    return "crosscut://" + identity.clusterId() + "/" + identity.role() + "/" + identity.name();
  }

  public static PeerIdentity readIdentity(X509Certificate certificate) throws CertificateException {
    for (List<?> name :
        requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
      Matcher uri = SYNTAX.matcher(String.valueOf(name.get(1)));
      if (uri.matches()) {
        return new PeerIdentity(
            UUID.fromString(uri.group(1)),
            Role.valueOf(uri.group(2).toUpperCase(Locale.ROOT)),
            uri.group(3));
      }
    }
    throw new CertificateException("the certificate names no Crosscut node or operator");
  }
}
