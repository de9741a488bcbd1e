package io.crosscut.protocol.message;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * One request of an operator, as the node that authenticated it has recorded it.
 *
 * @param id random. Of two entries with one id, the one with the later {@code result} is the newer
 * @param timeMs the wall-clock time of {@code node} when the request arrived
 * @param operator the name in the certificate
 * @param accessRole the role in the certificate
 */
public record AuditEntry(
    long id,
    long timeMs,
    String node,
    String operator,
    String accessRole,
    AuditKind kind,
    String action,
    String detail,
    AuditResult result) {
  public static final int MAX_DETAIL_CHARACTERS = 300;
  private static final int MAX_NAME_CHARACTERS = 64;

  /** Entries of one kind never displace the last ones of another. */
  public enum AuditKind {
    /** A change that the leader of the catalog or of the coordinators commits. */
    DECISION,
    /** A decision that several standbys apply and record separately, such as a fence. */
    NODE_DECISION,
    /** An access to the data of cuts. Each standby that is asked records it. */
    READ,
    /** A request that the key's role does not permit. */
    DENIAL
  }

  /** What became of the request. */
  public enum AuditResult {
    /** It was recorded before its execution, and the node did not learn the result. */
    REQUESTED,
    REFUSED,
    ACCEPTED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Limits each text to one line of bounded length, because parts of it come from the client. */
  public AuditEntry {
    node = limitText(node, MAX_NAME_CHARACTERS);
    operator = limitText(operator, MAX_NAME_CHARACTERS);
    accessRole = limitText(accessRole, MAX_NAME_CHARACTERS);
    action = limitText(action, MAX_NAME_CHARACTERS);
    detail = limitText(detail, MAX_DETAIL_CHARACTERS);
  }

  public AuditEntry withResult(AuditResult newResult) {
    return new AuditEntry(id, timeMs, node, operator, accessRole, kind, action, detail, newResult);
  }

  /** Returns the newer of two versions of one entry. */
  public AuditEntry selectNewer(AuditEntry other) {
    return other.result.compareTo(result) > 0 ? withResult(other.result) : this;
  }

  private static String limitText(String text, int maxCharacters) {
    return text.codePoints()
        .limit(maxCharacters)
        .map(character -> Character.isISOControl(character) ? '?' : character)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }
}
