package io.crosscut.standby.dependency;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.standby.read.ReadService;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Sends each {@link DependencyQuery} to this node's store, or to the nodes of another group. */
final class DependencyRouter {
  private record Call(DependencyQuery query, String node) {}

  /** The most unanswered requests on one connection. */
  private static final int MAX_PENDING_COUNT = 256;

  private final Platform platform;
  private final Hello hello;
  private final int ownGroup;
  private final ReadService readService;
  private final Runnable answerListener;
  private final Map<String, Link> links = new HashMap<>();
  private final Set<Call> pendingCalls = new HashSet<>();
  private ClusterConfig config;
  private long lastRequestId;

  DependencyRouter(
      Platform platform,
      ClusterConfig config,
      Hello hello,
      ReadService readService,
      Runnable answerListener) {
    this.platform = platform;
    this.config = config;
    this.hello = hello;
    this.readService = readService;
    this.answerListener = answerListener;
    ownGroup = config.getStandby(hello.name()).getGroup();
  }

  void updateConfig(ClusterConfig edited) {
    config = edited;
  }

  /** Asks each node whose answer {@code query} needs, unless a request to that node is pending. */
  void sendQuery(DependencyQuery query) {
    if (query.getGroup() == ownGroup) {
      Call call = new Call(query, hello.name());
      if (tryStartCall(call)) {
        readService.checkProofs(query.getRequest(), answer -> finishCall(call, answer));
      }
    } else {
      for (StandbyConfig node : config.listStandbys(query.getGroup())) {
        links
            .computeIfAbsent(node.name(), _ -> new Link(node))
            .sendCall(new Call(query, node.name()));
      }
    }
  }

  private boolean tryStartCall(Call call) {
    return call.query().needsAnswerFrom(call.node()) && pendingCalls.add(call);
  }

  private void finishCall(Call call, Answer answer) {
    pendingCalls.remove(call);
    if (answer instanceof Verdicts verdicts) {
      call.query().recordAnswer(call.node(), verdicts);
      answerListener.run();
    }
  }

  private final class Link implements Dialer.Listener {
    private final Map<Long, Call> callsById = new HashMap<>();
    private final Dialer dialer;

    Link(StandbyConfig node) {
      dialer = new Dialer(platform, Endpoint.ofStandby(node.name(), node.address()), hello, this);
    }

    void sendCall(Call call) {
      if (dialer.isConnected() && callsById.size() < MAX_PENDING_COUNT && tryStartCall(call)) {
        callsById.put(++lastRequestId, call);
        dialer.send(new Request(lastRequestId, call.query().getRequest()));
      }
    }

    @Override
    public void onConnected() {
      callsById.values().forEach(pendingCalls::remove);
      callsById.clear();
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Reply(long id, Answer answer)) {
        Call call = callsById.remove(id);
        if (call != null) {
          finishCall(call, answer);
        }
      }
    }
  }
}
