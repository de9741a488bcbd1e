package io.crosscut.protocol.config;

import io.crosscut.platform.Names;
import java.util.regex.Pattern;

/**
 * The agents of one external source are named {@code BASE} or {@code BASE.SUFFIX}. The topology and
 * the election know only the base name, so a further host needs a certificate and nothing else.
 */
public final class AgentNames {
  public static final Pattern SYNTAX =
      Pattern.compile(Names.SYNTAX + "(?:\\." + Names.SYNTAX + ")?");

  private AgentNames() {}

  public static String getBaseName(String agentName) {
    return agentName.split("\\.", 2)[0];
  }
}
