# Formats an array of bench reports as Markdown tables.

def format_row: "| " + (map(tostring) | join(" | ")) + " |";
def format_header: format_row, (map("---") | format_row);
def format_number: if . == null then "not reached" else (. * 100 | round) / 100 end;
def format_requirement:
  "\(.name) \(.value | format_number) (limit \(.limit | format_number))";
def format_requirements:
  map(if .passed then format_requirement else "**missed** " + format_requirement end) | join("; ");

(["Workload", "Scale", "Result", "MB/s", "Window p99, ms", "Maximum, ms", "Longest wait on backup, ms",
  "Leader changes", "Violations and errors", "Missed windows", "Requirements"] | format_header),
(.[] | [
  .workload, .scale, (if .passed then "passed" else "**failed**" end),
  (.achieved_per_s.payload_bytes / 1e6 | round),
  (.loss_window_ms | (.p99, .max) | if . then round else "" end),
  (.backup_access.max_wait_ms | format_number), .leader_changes,
  (.violations | add) + (.errors | length),
  ([.freshness[] | select(.passed | not) | "\(.tier) \(.from_s) to \(.to_s) s: \(.max_ms | round) ms"] | join("; ")),
  (.requirements | format_requirements)
] | format_row),
"",
(["Workload", "Fault", "Count", "Worst window, ms", "Longest recovery, s", "Requirements"] | format_header),
(.[] | .workload as $workload
  | [.faults[] | select(.do != "region_loss" and .max_loss_window_ms != null)]
  | group_by([.do, .target, .requirements]) | sort_by(.[0].at_s) | .[] | [
  $workload, "\(.[0].do) \(.[0].target // "")", length,
  (map(.max_loss_window_ms) | max | round),
  (map(.recovery_s) | if all then max else null end | format_number),
  (.[0].requirements | format_requirements)
] | format_row),
(map(select(.write_latency_comparison != [])) | select(. != []) |
  "",
  (["Workload", "Phase", "Write p99.9, ms", "Without backup", "Maximum, ms", "Without backup"] | format_header),
  (.[] | .workload as $workload | .write_latency_comparison[] | [
    $workload, .phase,
    (.with_backup_ms.p999, .without_backup_ms.p999, .with_backup_ms.max, .without_backup_ms.max | round)
  ] | format_row))
