package io.crosscut.protocol.session;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.Denied;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadAuditLog;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadLastDelta;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.ReadTails;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.CheckPromotion;
import io.crosscut.protocol.message.DecisionProtocol.DecisionReply;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.ElectWithout;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.HostProtocol.HostPrepared;
import io.crosscut.protocol.message.HostProtocol.PrepareHost;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import io.crosscut.protocol.message.SessionProtocol.Refusal;
import io.crosscut.protocol.message.TopologyProtocol.ChangeRefused;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import java.util.Optional;

/**
 * The access role that each message from an operator needs. A message that is not listed here needs
 * {@link AccessRole#ADMIN}. {@link Acceptor} applies this for every listener.
 */
public final class AccessPolicy {
  /** The catalog's own leases have an epoch or its negation as their id. Others are random. */
  private static final long MAX_CATALOG_LEASE_ID = 1L << 36;

  private AccessPolicy() {}

  /** Returns the reply that refuses {@code message}, unless {@code operator} may send it. */
  static Optional<Message> findDenial(PeerIdentity operator, Message message) {
    AccessRole requiredRole = getRequiredRole(operator.name(), message);
    if (operator.hasAccess(requiredRole)) {
      return Optional.empty();
    }
    String reason = operator.describeDenial("the request " + getRequestName(message), requiredRole);
    return Optional.of(
        switch (message) {
          case Request request -> new Reply(request.id(), new Denied(reason));
          case DecisionRequest request -> new DecisionReply(request.id(), new Refused(reason));
          case ChangeTopology _ -> new ChangeRefused(reason);
          case PrepareHost request -> new HostPrepared(request.id(), 0, reason);
          default -> new Refusal(reason);
        });
  }

  /** Returns the name of the query, operation or change in {@code message}, or else its own. */
  public static String getRequestName(Message message) {
    Object content =
        switch (message) {
          case Request request -> request.query();
          case DecisionRequest request -> request.operation();
          case ChangeTopology request -> request.change();
          default -> message;
        };
    return content.getClass().getSimpleName();
  }

  public static AccessRole getRequiredRole(String operatorName, Message message) {
    return switch (message) {
      case Ping _, Padding _ -> AccessRole.MONITOR;
      case Request request -> getQueryRole(request.query());
      case DecisionRequest request -> getOperationRole(operatorName, request.operation());
      default -> AccessRole.ADMIN;
    };
  }

  /** Manifests have positions, sizes and hashes, but no key and no value. */
  private static AccessRole getQueryRole(Query query) {
    return switch (query) {
      case ReadReport _,
          ReadLocalReport _,
          ReadTopology _,
          ReadAuditLog _,
          ReadStart _,
          ReadDeltas _,
          ReadLastDelta _,
          ReadTails _ ->
          AccessRole.MONITOR;
      // A dependency check can flag cuts.
      case CheckProofs check when !check.isDependencyCheck() -> AccessRole.MONITOR;
      case ReadFrames _, Verify _ -> AccessRole.RESTORE;
      case DeclareRead read when DeclareRead.RESTORE_ACTIONS.contains(read.action()) ->
          AccessRole.RESTORE;
      default -> AccessRole.ADMIN;
    };
  }

  private static AccessRole getOperationRole(String operatorName, Operation operation) {
    return switch (operation) {
      // A lease needs a leader.
      case ReadCatalog _, ElectWithout _ -> AccessRole.RESTORE;
      case PutLease lease when !isCatalogLease(lease.id()) ->
          lease.purpose().equals(PutLease.PROMOTION_PURPOSE) ? AccessRole.HOST : AccessRole.RESTORE;
      case ReleaseLease lease when !isCatalogLease(lease.id()) -> AccessRole.RESTORE;
      case CheckPromotion _ -> AccessRole.HOST;
      case ActivateHost activation when activation.hostName().equals(operatorName) ->
          AccessRole.HOST;
      default -> AccessRole.ADMIN;
    };
  }

  /** Such a lease keeps a released hold for its grace period, or the newest intact cut. */
  public static boolean isCatalogLease(long id) {
    return id == Long.MAX_VALUE || (id >= -MAX_CATALOG_LEASE_ID && id <= MAX_CATALOG_LEASE_ID);
  }
}
