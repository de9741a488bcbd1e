package io.crosscut.postgresclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.sql.Blob;
import java.sql.CallableStatement;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Fails when Java or the driver adds a method, until it is classified here. */
class WrappedMethodsTest {
  /** The types of the getters and setters of columns and parameters, except those below. */
  private static final String VALUE_TYPES =
      "(Array|AsciiStream|BigDecimal|BinaryStream|Boolean|Byte|Bytes|N?CharacterStream|Date|Double"
          + "|Float|Int|Long|NClob|N?String|Null|Ref|RowId|SQLXML|Short|Time|Timestamp|URL"
          + "|UnicodeStream)";

  private static final String OBJECT_TYPES = "(Blob|Clob|Object)";

  @Test
  void eachMethodOfAConnectionIsClassified() {
    assertClassified(
        Connection.class,
        // Intercepted.
        "createStatement|prepareStatement|prepareCall|getMetaData|commit|rollback|setAutoCommit"
            + "|(set|release)Savepoint",
        // Settings of the session or the driver.
        "(get|set)(Catalog|ClientInfo|Holdability|NetworkTimeout|Schema|TransactionIsolation|TypeMap)"
            + "|getAutoCommit|(is|set)ReadOnly|setShardingKey(IfValid)?",
        // Local, or without data.
        "abort|isValid|(begin|end)Request|nativeSQL|create(ArrayOf|Blob|N?Clob|SQLXML|Struct)");
  }

  @Test
  void eachMethodOfAStatementIsClassified() {
    assertClassified(
        CallableStatement.class,
        // Intercepted.
        "execute(Query|(Large)?(Update|Batch))?|(add|clear)Batch|cancel|getConnection",
        // These return results that an execution has tracked. A result set is wrapped.
        "get(ResultSet|GeneratedKeys|MoreResults|(Large)?UpdateCount)|wasNull",
        "(get|set)(" + VALUE_TYPES + "|" + OBJECT_TYPES + ")",
        // These describe the statement.
        "get(Parameter)?MetaData",
        // Local.
        "(get|set)(FetchDirection|FetchSize|(Large)?MaxRows|MaxFieldSize|QueryTimeout)"
            + "|getResultSet(Concurrency|Holdability|Type)|(is|set)Poolable|(isC|c)loseOnCompletion"
            + "|set(CursorName|EscapeProcessing)|clearParameters|registerOutParameter"
            + "|enquote(Identifier|(NChar)?Literal)|isSimpleIdentifier");
  }

  @Test
  void eachMethodOfAResultSetIsClassified() {
    assertClassified(
        ResultSet.class,
        // Intercepted.
        "next|isLast|(insert|update|delete|refresh)Row|getStatement|get" + OBJECT_TYPES,
        // These need a scrollable result set, all of whose rows the driver has fetched at once.
        "absolute|relative|first|last|previous|beforeFirst|afterLast",
        // These use the rows that the driver has.
        "(get|update)" + VALUE_TYPES + "|update" + OBJECT_TYPES,
        "isFirst|isBeforeFirst|isAfterLast|getRow|row(Deleted|Inserted|Updated)|wasNull|findColumn"
            + "|moveTo(Current|Insert)Row|cancelRowUpdates|(get|set)Fetch(Direction|Size)"
            + "|get(Concurrency|CursorName|Holdability|MetaData|Type)");
  }

  @Test
  void eachMethodOfALargeObjectIsClassified() {
    for (Class<?> type : List.of(Blob.class, Clob.class)) {
      assertClassified(
          type,
          // These read a position.
          "length|position|get(Bytes|SubString)|get(Ascii|Binary|Character)Stream",
          // These also make the object writable.
          "set(Bytes|String|(Ascii|Binary|Character)Stream)|truncate",
          "free");
    }
  }

  /** The wrapper tracks each result set, so no other result may lead to the server. */
  @Test
  void metaDataReturnsOnlyResultSetsAndPlainValues() {
    assertThat(
            Arrays.stream(DatabaseMetaData.class.getDeclaredMethods())
                .filter(method -> method.getReturnType().isInterface())
                .filter(method -> method.getReturnType() != ResultSet.class))
        .extracting(Method::getName)
        .containsExactly("getConnection");
  }

  @Test
  void eachMethodOfTheDriversInterfaceIsClassified() {
    assertClassified(
        PGConnection.class,
        String.join("|", DriverConnectionProxy.LOCAL_METHOD_NAMES),
        // Intercepted.
        "getCopyAPI|getNotifications",
        // These record an omission.
        "get(LargeObject|Fastpath|Replication)API|alterUserPassword");
  }

  private static void assertClassified(Class<?> type, String... namePatterns) {
    Stream<String> names = Arrays.stream(type.getMethods()).map(Method::getName).distinct();
    String classified =
        String.join("|", namePatterns) + "|unwrap|isWrapperFor|close|isClosed|(get|clear)Warnings";

    assertThat(names.filter(name -> !name.matches(classified)))
        .as("unclassified methods of %s", type)
        .isEmpty();
  }
}
