package io.crosscut.standby.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;

class WaitRequestHandlerTest {
  @Test
  void closesAConnectionThatReadsNoResponses() {
    ChannelOutboundHandlerAdapter fullSocket =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    // An unknown path is answered without the waiter.
    EmbeddedChannel channel = new EmbeddedChannel(fullSocket, new WaitRequestHandler(null));

    for (int count = 0; count < 10_000 && channel.isOpen(); count++) {
      channel.writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    }

    assertThat(channel.isOpen()).isFalse();
  }
}
