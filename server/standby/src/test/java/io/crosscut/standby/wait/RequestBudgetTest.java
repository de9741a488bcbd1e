package io.crosscut.standby.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
  private final RequestBudget budget = new RequestBudget();

  @Test
  void closesTheOldestUnansweredRequestAtTheLimit() {
    EmbeddedChannel answered = sendHalfOfTheBudget();
    answered.writeOutbound("response");
    EmbeddedChannel oldest = sendHalfOfTheBudget();
    EmbeddedChannel older = sendHalfOfTheBudget();
    assertThat(oldest.isOpen()).isTrue();

    EmbeddedChannel newest = sendHalfOfTheBudget();

    assertThat(oldest.isOpen()).isFalse();
    assertThat(new EmbeddedChannel[] {answered, older, newest}).allMatch(EmbeddedChannel::isOpen);
  }

  private EmbeddedChannel sendHalfOfTheBudget() {
    EmbeddedChannel channel = new EmbeddedChannel(budget);
    byte[] body = new byte[(int) RequestBudget.MAX_BYTES / 2];
    channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(body)));
    return channel;
  }
}
