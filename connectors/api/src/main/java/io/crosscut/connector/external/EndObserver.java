package io.crosscut.connector.external;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import java.io.IOException;

/**
 * A {@link CutClosure} with writes that store no token, but must never be ahead of their causes,
 * such as a consumer's offset commits. The coordinators let it observe their end before any source
 * proposes its marker, so the proposals include the causes of every observed write.
 */
public interface EndObserver {
  /** Returns the end of those writes, read during the call. */
  Position observeEnds() throws IOException;

  /** Returns the result of {@code placeMarkers} with the writes before {@code observedEnds}. */
  Marker includeObservedEnds(Marker proposed, Position observedEnds) throws IOException;
}
