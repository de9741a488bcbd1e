# shellcheck shell=bash

# Prints the failures in the job logs $@ in at most about 6,500 characters, because a CI service may
# keep only the end of the output. A failed test gets its message, its causes and its first frames in
# this project. The longest failures lose their middle.
summarize_failures() {
  awk -v max_length=6500 -v max_failure_count=20 -v max_frame_count=4 '
    function add_failure(line) { failures[++failure_count] = job ": " line }
    function append_line(line) { failures[failure_count] = failures[failure_count] "\n  " line }
    function sum_lengths(max_failure_length, number, sum) {
      for (number = 1; number <= shown_count; number++) {
        sum += length(failures[number]) < max_failure_length ? length(failures[number]) : max_failure_length
      }
      return sum
    }

    FNR == 1 { is_in_test = has_failed_test = 0 }
    {
      job = substr($0, 1, index($0, ": ") - 1)
      $0 = substr($0, length(job) + 3)
      gsub(/\033\[[0-9;]*m/, "")
      gsub(/[ \t]+/, " ")
      sub(/^ /, "")
    }
    /^\[(INFO|WARNING|ERROR)\]/ { is_in_test = 0 }
    /^\[ERROR\] .* <<< (FAILURE|ERROR)!$/ {
      add_failure(substr($0, length("[ERROR] ") + 1))
      is_in_test = has_failed_test = 1
      frame_count = 0
      next
    }
    is_in_test {
      if (/^(Caused by|Suppressed): /) frame_count = max_frame_count - 1
      if (/^at io\.crosscut\./) {
        if (frame_count++ < max_frame_count) append_line("at " substr($0, index($0, "(")))
      } else if (!/^(at [^ ]+\(.*\)|\.\.\. [0-9]+ more)?$/) append_line($0)
      next
    }
    # The results that Surefire prints after the failed tests repeat them.
    has_failed_test && /^\[ERROR\] (Failures:|Errors:|Tests run:|[A-Za-z0-9]+Test[.>:]|.*There are test failures)/ { next }
    /^\[ERROR\] ?(Tests run: .* -- in |See |Please refer |-> \[Help|\[Help|To see the full|Re-run Maven|For more information|After correcting|mvn <args>|$)/ { next }
    /^\[ERROR\] |: (SURVIVED|ERROR): |line [0-9]+ failed/ { add_failure($0) }

    END {
      shown_count = failure_count < max_failure_count ? failure_count : max_failure_count
      for (half_length = max_length / 2; sum_lengths(2 * half_length) > max_length; ) half_length--
      for (number = 1; number <= shown_count; number++) {
        text = failures[number]
        if (length(text) > 2 * half_length) {
          text = substr(text, 1, half_length) " [...] " substr(text, length(text) - half_length + 1)
        }
        print text
      }
      if (failure_count > shown_count) print failure_count - shown_count " further errors are in the logs"
    }
  ' "$@"
}
