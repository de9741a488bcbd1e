package io.crosscut.postgresclient;

import java.io.PrintWriter;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.CommonDataSource;

/** Forwards the settings that all kinds of data sources have. */
abstract class ForwardingDataSource implements CommonDataSource {
  private final CommonDataSource settings;

  ForwardingDataSource(CommonDataSource settings) {
    this.settings = settings;
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return settings.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    settings.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return settings.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    settings.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return settings.getParentLogger();
  }
}
