package io.crosscut.standinclient.wire;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** Exchanges single frames, such as a handshake, with blocking calls. It reads nothing ahead. */
public final class FrameSocket implements Closeable {
  private final Socket socket;

  /** Takes ownership of a connected socket. */
  public FrameSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
  }

  public FrameReader readFrame() throws IOException {
    return readFrame(Limits.MAX_FRAME_BYTES);
  }

  public FrameReader readFrame(int maxLength) throws IOException {
    return FrameReader.readFrame(new DataInputStream(socket.getInputStream()), maxLength);
  }

  /** Writes frames from {@link FrameWriter#toFrame}. */
  @SuppressWarnings("ByteBufferBackingArray") // Frames wrap arrays from offset 0.
  public void sendFrames(List<ByteBuffer> frames) throws IOException {
    for (ByteBuffer frame : frames) {
      socket.getOutputStream().write(frame.array(), 0, frame.limit());
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
