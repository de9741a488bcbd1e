package io.crosscut.platform;

import java.util.regex.Pattern;

/**
 * Names of nodes, sources and operators. They become file names, so they have no '/' and no '.'.
 */
public final class Names {
  public static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  public static final String REMEDY = "use up to 64 letters, digits, '-' and '_'";

  private Names() {}

  /** Returns {@code name}, or throws a {@link UsageException}. */
  public static String requireValid(String name) {
    if (!SYNTAX.matcher(name).matches()) {
      throw new UsageException("name '" + name + "' is invalid; " + REMEDY);
    }
    return name;
  }
}
