/** The parts of status.json that the dashboard uses. ClusterStatus.java describes the fields. */
interface DashboardData {
  node: string;
  cluster_id: string;
  status: ClusterStatus;
  notices: Notice[];
  age_history: { peak_ages_ms: number[] };
  wait_ms: number;
}

interface ClusterStatus {
  saved_epoch: number;
  age_ms: number | null;
  estimated_age_ms: number | null;
  state: string;
  nodes: NodeStatus[];
  sources: SourceStatus[];
  link: LinkUse;
  restorable: RestorableRange;
  failed_processes: FailedProcess[];
}

interface FailedProcess {
  kind: string;
  name: string;
}

interface Notice {
  severity: string;
  label: string;
  text: string;
}

interface NodeStatus {
  name: string;
  role: string;
  state: string;
  group: number | null;
  disk_bytes: number | null;
  disk_limit_bytes: number | null;
  compacting: boolean | null;
  version: { release: string; min_protocol: number; max_protocol: number } | null;
}

interface SourceStatus {
  name: string;
  group: number;
  target_group: number | null;
  lag_ms: number | null;
  backlog_ms: number | null;
  sent_bytes_per_s: number;
  blocking: boolean;
  streams: string[];
}

interface LinkUse {
  sent_bytes_per_s: number;
  capacity_bytes_per_s: number | null;
  backlog_ms: number | null;
}

interface RestorableRange {
  first_epoch: number;
  last_epoch: number;
  span_ms: number;
  gaps: { first: number; last: number }[];
  held_epochs: number[];
}
