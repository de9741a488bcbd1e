package io.crosscut.bench.fault;

/** A fault that the runner cannot apply. The message is the reason in the report. */
final class FaultNotApplicableException extends Exception {
  FaultNotApplicableException(String reason) {
    super(reason);
  }
}
