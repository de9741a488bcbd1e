package io.crosscut.standinclient.wire;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A request with the timestamps that a process's scopes have imported. The server ignores the
 * forged ones, and orders the connection's later writes after the others. So a write waits for no
 * verdict, and never fails for the import of another scope.
 */
public final class ImportCheck {
  /** The sequence of every such request. It is not resent, because each connection has its own. */
  public static final long SEQUENCE = -2;

  /** The request is an {@link Operation#OPEN_STREAM} of this name. */
  public static final String STREAM = "/imports";

  private ImportCheck() {}

  public static ByteBuffer encodeRequest(List<HybridTimestamp> imports) {
    FrameWriter writer = Request.startFrame(Operation.OPEN_STREAM, HybridTimestamp.ZERO, STREAM);
    ByteBuffer frame = writer.writeList(imports, writer::writeTimestamp).toFrame();
    Request.setSequences(frame, SEQUENCE, 0);
    return frame;
  }

  /** Starts the reply: the request's {@code imports}, and a timestamp that covers the authentic. */
  public static FrameWriter startReply(List<HybridTimestamp> imports, HybridTimestamp verified) {
    FrameWriter writer = Reply.startSuccess(SEQUENCE);
    return writer.writeList(imports, writer::writeTimestamp).writeTimestamp(verified);
  }

  /** Reads the arguments of {@link Operation#VERIFY_IMPORTS}, which also has a new token's. */
  public static List<HybridTimestamp> readImportsToVerify(FrameReader arguments) {
    List<HybridTimestamp> imports = arguments.readList(arguments::readTimestamp);
    Limits.checkRange("import count", imports.size(), 1, 2 * CausalContext.MAX_SCOPE_IMPORT_COUNT);
    return imports;
  }

  /** Reads the first field of the request or the reply. */
  public static List<HybridTimestamp> readImports(FrameReader fields) {
    List<HybridTimestamp> imports = fields.readList(fields::readTimestamp);
    Limits.checkRange("import count", imports.size(), 1, CausalContext.MAX_SCOPE_IMPORT_COUNT);
    return imports;
  }
}
