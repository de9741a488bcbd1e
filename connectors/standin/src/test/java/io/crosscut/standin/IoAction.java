package io.crosscut.standin;

import java.io.IOException;

/** An action that may block or fail. */
@FunctionalInterface
interface IoAction {
  void run() throws IOException;
}
