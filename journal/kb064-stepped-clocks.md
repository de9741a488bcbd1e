# KB64: `restore --time` chose a wrong cut after a clock step

- **Found by:** an independent test with stepped wall clocks.
- **Effect:** a step at another time gave a cut with later writes, or one that was 23 s too old.
- **Cause:** `CutSelector` bisected the markers' times, which are not monotonic.
- **Fix:** `CutTimeScan` goes forward from the oldest cut, and takes the first point at which the times pass the requested one. It takes a later point only if the
  coordinator's clock agrees there and had not passed that time before. It skips a page of 1,024 cuts that took the expected time and is far from the requested one.
- **Options:** agents could store the greatest time so far. One forward step would then spoil every later cut until the clock caught up, and stored cuts would stay wrong.
- **Limit:** a clock that is wrong at the requested time itself still breaks the assumption of `max_clock_error`.
- **Tests:** `SteppedClockSelectionTest`; its first two cases failed before.
- **Cost:** under 6,000 cuts' manifests are read of 864,000, instead of 20.
