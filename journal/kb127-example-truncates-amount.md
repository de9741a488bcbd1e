# KB127: the example truncated an amount

2027-01-08. Found by an independent test of the clients.

**Symptom.** An `amount_cents` of 12.5 paid 12 cents.

**Cause.** Jackson converts a fraction to an integer by default.

**Fix.** The parser refuses fractions, and a repeated field too.

**Test.** `PaymentsExampleTest.refusesAnAmbiguousAmount` got 200 without the fix. The reproduction and its control pass unchanged.

**Cost.** None.

**An independent test of the fix** sent `"12.5"`, `1e2`, `12.0`, `true`, `null`, an array, an overflow and trailing JSON. Each got 400.
