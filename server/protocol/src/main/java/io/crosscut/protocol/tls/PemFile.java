package io.crosscut.protocol.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.UsageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys, certificates and revocation lists of one PEM file, each in the file's order. */
record PemFile(
    List<PrivateKey> keys, List<X509Certificate> certificates, List<X509CRL> revocationLists) {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final String KEY_LABEL = "PRIVATE KEY";
  private static final String CERTIFICATE_LABEL = "CERTIFICATE";
  private static final String REVOCATION_LIST_LABEL = "X509 CRL";
  private static final Pattern BLOCK =
      Pattern.compile("\\G\\s*+-----BEGIN ([A-Z0-9 ]++)-----([^-]*+)-----END \\1-----");

  /**
   * Reads {@code file}, which must be private if it contains a key.
   *
   * @param remedy ends the message of the {@link UsageException} for a missing or invalid file
   */
  static PemFile read(Path file, String remedy) {
    return parseFile(file, readText(file, remedy), remedy);
  }

  static String readText(Path file, String remedy) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new UsageException(file + " exceeds " + MAX_FILE_BYTES + " bytes; " + remedy);
      }
      return new String(bytes, ISO_8859_1);
    } catch (NoSuchFileException e) {
      throw new UsageException(file + " does not exist; " + remedy, e);
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  static PemFile parseFile(Path file, String text, String remedy) {
    try {
      PemFile content = parseText(text);
      if (!content.keys.isEmpty()) {
        PrivateFiles.requirePrivate(file);
      }
      return content;
    } catch (IOException e) {
      throw createReadError(file, e);
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      // The parser's exception is dropped, because it can quote bytes of a key.
      throw new UsageException(file + " is truncated or is not valid PEM; " + remedy);
    }
  }

  private static UsageException createReadError(Path file, IOException cause) {
    return new UsageException(
        "cannot read " + file + " (" + cause + "); check its owner and mode", cause);
  }

  private static PemFile parseText(String text) throws GeneralSecurityException {
    PemFile content = new PemFile(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    int endOffset = 0;
    for (Matcher block = BLOCK.matcher(text); block.find(); endOffset = block.end()) {
      byte[] der = Base64.getMimeDecoder().decode(block.group(2));
      switch (block.group(1)) {
        case KEY_LABEL ->
            content.keys.add(
                KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der)));
        case CERTIFICATE_LABEL ->
            content.certificates.add(
                (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
        case REVOCATION_LIST_LABEL ->
            content.revocationLists.add(
                (X509CRL) factory.generateCRL(new ByteArrayInputStream(der)));
        default -> throw new GeneralSecurityException("unknown PEM label");
      }
    }
    if (endOffset == 0 || !text.substring(endOffset).isBlank()) {
      throw new GeneralSecurityException("incomplete PEM block");
    }
    return content;
  }

  /**
   * Certificates come last, so that a partly copied file never trusts one without its revocations.
   *
   * @param template see {@link PrivateFiles#replaceFile}
   */
  void write(Path file, Path template) throws IOException, GeneralSecurityException {
    StringBuilder text = new StringBuilder();
    keys.forEach(key -> text.append(formatBlock(KEY_LABEL, key.getEncoded())));
    for (X509CRL revocationList : revocationLists) {
      text.append(formatBlock(REVOCATION_LIST_LABEL, revocationList.getEncoded()));
    }
    for (X509Certificate certificate : certificates) {
      text.append(formatBlock(CERTIFICATE_LABEL, certificate.getEncoded()));
    }
    if (text.length() > MAX_FILE_BYTES) {
      throw new UsageException(
          file + " would exceed " + MAX_FILE_BYTES + " bytes; run 'crosscut certificates retire'");
    }
    PrivateFiles.replaceFile(file, text.toString(), template, !keys.isEmpty());
  }

  private static String formatBlock(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  /** Omits the keys. */
  @Override
  public String toString() {
    return "PemFile with " + certificates.size() + " certificates";
  }
}
