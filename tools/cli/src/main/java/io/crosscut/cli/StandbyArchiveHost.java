package io.crosscut.cli;

import io.crosscut.archive.ArchiveService;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Passes the calls of the archiver's thread to a standby's event loop. */
record StandbyArchiveHost(EventLoop loop, Standby standby) implements ArchiveService.Host {
  @Override
  public boolean leadsCatalog() throws IOException {
    return Futures.awaitResult(CompletableFuture.supplyAsync(standby::leadsCatalog, loop));
  }

  @Override
  public void reportContent(ArchiveContent content) {
    loop.execute(() -> standby.getArchiveTracker().acceptContent(content));
  }

  @Override
  public void reportFailure(String failure) {
    loop.execute(() -> standby.getArchiveTracker().acceptFailure(failure));
  }
}
