package io.crosscut.admin.decision;

import java.io.IOException;

/** Too few standbys completed an operation in time. It may or may not have taken effect. */
public final class CatalogUnavailableException extends IOException {
  CatalogUnavailableException(String message) {
    super(message);
  }
}
