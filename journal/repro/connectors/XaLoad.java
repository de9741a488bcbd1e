import io.crosscut.externalclient.DependencyContext;
import io.crosscut.postgresclient.TrackingXaDataSource;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Random;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.xa.PGXADataSource;

/** Inserts each id into the databases of two JDBC URLs with two-phase commits, until it is killed. */
public final class XaLoad {
  private record Branch(String id, int index) implements Xid {
    public int getFormatId() {
      return 1;
    }

    public byte[] getGlobalTransactionId() {
      return id.getBytes();
    }

    public byte[] getBranchQualifier() {
      return new byte[] {(byte) index};
    }
  }

  public static void main(String[] urls) {
    for (int index = 0; index < 4; index++) {
      int clientNumber = index;
      new Thread(() -> runClient(urls, clientNumber)).start();
    }
  }

  private static void runClient(String[] urls, int clientNumber) {
    try (var scope = new DependencyContext().makeCurrent()) {
      XAResource[] resources = new XAResource[2];
      Connection[] connections = new Connection[2];
      for (int index = 0; index < 2; index++) {
        PGXADataSource driver = new PGXADataSource();
        driver.setUrl(urls[index]);
        XAConnection connection = new TrackingXaDataSource(driver).getXAConnection();
        resources[index] = connection.getXAResource();
        connections[index] = connection.getConnection();
      }
      Random random = new Random(clientNumber);
      for (int number = 0; ; number++) {
        String kind = new String[] {"both", "both", "both", "aborted", "refused", "single", "local"}[random.nextInt(7)];
        runTransaction(resources, connections, kind, kind + "-" + clientNumber + "-" + number, random.nextInt(2));
        Thread.sleep(10);
      }
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private static void runTransaction(XAResource[] resources, Connection[] connections, String kind, String id, int first)
      throws Exception {
    int[] order = kind.equals("single") || kind.equals("local") ? new int[] {first} : new int[] {first, 1 - first};
    for (int index : order) {
      if (!kind.equals("local")) {
        resources[index].start(new Branch(id, index), XAResource.TMNOFLAGS);
      }
      try (Statement statement = connections[index].createStatement()) {
        // The deferred constraint refuses a second row at the prepare.
        for (int count = kind.equals("refused") && index != first ? 2 : 1; count > 0; count--) {
          statement.execute("INSERT INTO payment (id) VALUES ('" + id + "')");
        }
      }
      if (!kind.equals("local")) {
        resources[index].end(new Branch(id, index), XAResource.TMSUCCESS);
      }
    }
    if (order.length == 1) {
      if (kind.equals("single")) {
        resources[first].commit(new Branch(id, first), true);
      }
      System.out.println(id);
      return;
    }
    try {
      for (int index : order) {
        resources[index].prepare(new Branch(id, index));
      }
    } catch (XAException e) {
      if (!kind.equals("refused")) {
        throw e;
      }
      for (int index : order) {
        resources[index].rollback(new Branch(id, index));
      }
      return;
    }
    for (int index : order) {
      if (kind.equals("both")) {
        resources[index].commit(new Branch(id, index), false);
      } else {
        resources[index].rollback(new Branch(id, index));
      }
    }
    if (kind.equals("both")) {
      System.out.println(id);
    }
  }
}
