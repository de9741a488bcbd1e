import { createElement } from "./dom.js";
import { classifyLag, formatDuration, formatPercentage, formatRate } from "./units.js";

const WORKING_STATES = new Set(["up", "shipping", "leader", "follower"]);
const FAILED_STATES = new Set(["unreachable", "full", "diverged"]);

/** Above this many nodes in one row, only those that do not work are named. */
const MAX_NAMED_WORKING_NODES = 12;

/**
 * @param {Notice[]} notices
 * @returns {Element[]}
 */
export function renderNotices(notices) {
  return notices.map((notice) =>
    createElement(
      "div",
      { class: notice.severity },
      createElement("dt", {}, notice.label),
      createElement("dd", {}, notice.text),
    ),
  );
}

/**
 * @param {LinkUse} link
 * @returns {Element[]}
 */
export function renderLink({
  sent_bytes_per_s: rate,
  capacity_bytes_per_s: capacity,
  backlog_ms: backlogMs,
}) {
  const backlog = createElement(
    "p",
    {},
    "Backlog: ",
    createElement(
      "b",
      { class: classifyLag(backlogMs) },
      backlogMs === 0 ? "none" : formatDuration(backlogMs),
    ),
  );
  if (capacity === null) return [renderFigure(formatRate(rate), "compressed payload"), backlog];
  const utilization = formatPercentage(rate, capacity);
  return [
    renderFigure(formatRate(rate), `${utilization} of ${formatRate(capacity)}`),
    createElement(
      "svg",
      { class: "bar" },
      createElement("rect", { class: "info", width: utilization, height: "100%" }),
    ),
    backlog,
  ];
}

/**
 * Holds from before the range are drawn at its left end.
 * @param {RestorableRange} range
 * @returns {Element[]}
 */
export function renderRestorable({
  first_epoch: firstEpoch,
  last_epoch: lastEpoch,
  span_ms: spanMs,
  gaps,
  held_epochs: heldEpochs,
}) {
  if (lastEpoch === 0) return [renderFigure("None", "no cut is saved yet")];
  const percentPerEpoch = 100 / (lastEpoch - firstEpoch + 1);
  /** @type {(className: string, first: number, last: number) => Element} */
  const renderSegment = (className, first, last) =>
    createElement("rect", {
      class: className,
      x: `${Math.min(99, Math.max(0, first - firstEpoch) * percentPerEpoch)}%`,
      width: `${Math.max(1, (last - first + 1) * percentPerEpoch)}%`,
      height: "100%",
    });
  /** @type {(className: string, label: string, items: (string | number)[]) => Element} */
  const renderItems = (className, label, items) =>
    createElement(
      "span",
      {},
      `${label}: `,
      createElement("b", { class: items.length > 0 ? className : "" }, items.join(", ") || "none"),
      ". ",
    );
  return [
    renderFigure(`${firstEpoch} to ${lastEpoch}`, `about ${formatDuration(spanMs)}`),
    createElement(
      "svg",
      { class: "bar" },
      renderSegment("good", firstEpoch, lastEpoch),
      ...gaps.map((gap) => renderSegment("critical", gap.first, gap.last)),
      ...heldEpochs.map((epoch) => renderSegment("info", epoch, epoch)),
    ),
    createElement(
      "p",
      { class: "epochs", tabindex: 0 },
      renderItems("critical", "Gaps", gaps.map((gap) => `${gap.first} to ${gap.last}`).reverse()),
      renderItems("info", "Held", heldEpochs),
    ),
  ];
}

/**
 * Groups with a stale blocking source come first, so that it is visible without scrolling.
 * @param {SourceStatus[]} sources
 * @param {FailedProcess[]} failedProcesses
 * @param {string} filter a part of the names of the streams or sources to show
 * @returns {Element[]}
 */
export function renderLagMap(sources, failedProcesses, filter) {
  const failedNames = new Set(
    failedProcesses.filter(({ kind }) => kind === "service").map(({ name }) => name),
  );
  const matchingSources = sources
    .map((source) =>
      source.name.includes(filter)
        ? source
        : { ...source, streams: source.streams.filter((stream) => stream.includes(filter)) },
    )
    .filter((source) => source.streams.length > 0);
  if (matchingSources.length === 0) return [createElement("p", {}, "No stream matches.")];
  /** @type {(members: SourceStatus[]) => number} */
  const getRank = (members) => (members.some(isStaleAndBlocking) ? 0 : 1);
  return [...Map.groupBy(matchingSources, (source) => source.group)]
    .sort(
      ([group, members], [otherGroup, otherMembers]) =>
        getRank(members) - getRank(otherMembers) || group - otherGroup,
    )
    .map(([group, members]) =>
      createElement(
        "div",
        { class: "group" },
        createElement("h3", {}, `Group ${group}`),
        createElement(
          "div",
          { class: "sources" },
          ...members.map((source) => renderSource(source, failedNames.has(source.name))),
        ),
      ),
    );
}

/**
 * @param {NodeStatus[]} nodes
 * @returns {Element[]}
 */
export function renderNodes(nodes) {
  const nodesByHeading = Map.groupBy(nodes, (node) =>
    node.group === null ? `${node.role}s` : `standby group ${node.group}`,
  );
  return [...nodesByHeading].map(([heading, members]) => {
    const failingNodes = members.filter((node) => !WORKING_STATES.has(node.state));
    const namedNodes = members.length > MAX_NAMED_WORKING_NODES ? failingNodes : members;
    return createElement(
      "div",
      { class: namedNodes.length > 4 ? "wide" : "" },
      createElement(
        "h3",
        {},
        `${heading}: ${members.length - failingNodes.length} of ${members.length}`,
      ),
      createElement("ul", {}, ...namedNodes.map(renderNode)),
    );
  });
}

/**
 * Status has no node for a service or a stand-in's spare, and lists them only when they fail.
 * @param {FailedProcess[]} processes
 * @returns {Element[]}
 */
export function renderFailedProcesses(processes) {
  return [...Map.groupBy(processes, ({ kind }) => kind)].map(([kind, members]) =>
    createElement(
      "div",
      {},
      createElement("h3", {}, `failed ${kind}s`),
      createElement(
        "ul",
        {},
        ...members.map(({ name }) =>
          createElement("li", { class: "critical" }, `${name} `, createElement("b", {}, "down")),
        ),
      ),
    ),
  );
}

/**
 * @param {SourceStatus} source
 * @returns {boolean}
 */
function isStaleAndBlocking(source) {
  return source.blocking && ["critical", "unknown"].includes(classifyLag(source.lag_ms));
}

/**
 * @param {SourceStatus} source
 * @param {boolean} isDown whether its service has failed, in which case it can have no lag
 * @returns {Element}
 */
function renderSource(source, isDown) {
  const severity = isDown ? "critical" : classifyLag(source.lag_ms);
  const traffic = `${formatRate(source.sent_bytes_per_s)}, backlog ${formatDuration(source.backlog_ms)}`;
  return createElement(
    "div",
    {
      class: `source ${severity}${isStaleAndBlocking(source) ? " blocking" : ""}`,
    },
    createElement(
      "p",
      { class: "source-heading" },
      createElement("span", { title: source.name }, source.name),
      createElement("b", { title: traffic }, isDown ? "down" : formatDuration(source.lag_ms)),
    ),
    createElement(
      "div",
      { class: "streams" },
      ...source.streams.map((stream) => createElement("i", { class: "stream", title: stream })),
    ),
    createElement("p", { class: "traffic" }, traffic),
    source.target_group === null
      ? ""
      : createElement("b", { class: "info" }, `moving to group ${source.target_group}`),
  );
}

/**
 * @param {NodeStatus} node
 * @returns {Element}
 */
function renderNode(node) {
  const severity = WORKING_STATES.has(node.state)
    ? "good"
    : FAILED_STATES.has(node.state)
      ? "critical"
      : "warning";
  const disk =
    node.disk_bytes === null || node.disk_limit_bytes === null
      ? ""
      : `disk ${formatPercentage(node.disk_bytes, node.disk_limit_bytes)}`;
  const details = [disk, node.compacting ? "compacting" : "", node.version?.release];
  return createElement(
    "li",
    { class: severity },
    `${node.name} `,
    createElement("b", {}, node.state),
    " ",
    createElement("small", {}, details.filter(Boolean).join(", ")),
  );
}

/**
 * @param {string} value
 * @param {string} note
 * @returns {Element}
 */
function renderFigure(value, note) {
  return createElement("p", {}, createElement("strong", {}, value), ` ${note}`);
}
