import { renderAgeChart } from "./chart.js";
import { getElement, setContent } from "./dom.js";
import {
  renderFailedProcesses,
  renderLagMap,
  renderLink,
  renderNodes,
  renderNotices,
  renderRestorable,
} from "./panels.js";
import { formatDuration } from "./units.js";

/** @typedef {{ monotonicMs: number, wallMs: number }} ClockReading */

const POLL_INTERVAL_MS = 1000;
const BANNER_INTERVAL_MS = 200;
const REQUEST_TIMEOUT_MS = 8000;

/** How long after its request a response counts as current. */
const RESPONSE_LIFETIME_MS = 3000;

const MAX_SPACIOUS_STREAM_COUNT = 400;

/** @type {Record<string, string | undefined>} */
const FRESH_STATE_CLASSES = { healthy: "good", degraded: "warning" };

const historyInput = /** @type {HTMLSelectElement} */ (getElement("history-seconds"));
const filterInput = /** @type {HTMLInputElement} */ (getElement("stream-filter"));

/** The compositor runs this animation even if no script runs. Each banner update rewinds it. */
const frozenWarning = getElement("frozen-warning").animate(
  { opacity: [0, 0, 1], offset: [0, 0.95, 1] },
  { duration: RESPONSE_LIFETIME_MS, fill: "forwards" },
);

/** @type {{ data: DashboardData, requestedAt: ClockReading } | null} */
let latest = null;

/** @type {string | null} */
let failure = null;

/** @returns {ClockReading} */
function readClocks() {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

/**
 * The monotonic clock can stop while the computer is suspended, and the wall clock can step back.
 * @param {ClockReading} start
 * @returns {number}
 */
function computeElapsedMs(start) {
  const now = readClocks();
  return Math.max(now.monotonicMs - start.monotonicMs, now.wallMs - start.wallMs);
}

/**
 * @param {ClusterStatus} status
 * @param {number} elapsedMs the time to add to the reported age
 * @returns {string}
 */
function describeCut(status, elapsedMs) {
  if (status.saved_epoch === 0) return "No saved cut";
  if (status.age_ms !== null) {
    return `Cut ${status.saved_epoch}, at most ${formatDuration(status.age_ms + elapsedMs)} old`;
  }
  return status.estimated_age_ms === null
    ? `Cut ${status.saved_epoch}, of unknown age`
    : `Cut ${status.saved_epoch}, of unproven age: about ${formatDuration(status.estimated_age_ms + elapsedMs)} by wall clocks`;
}

/**
 * @param {string} className
 * @param {string} state
 * @param {string} summary
 * @returns {void}
 */
function showBanner(className, state, summary) {
  getElement("banner").className = className;
  document.body.classList.toggle("outdated", className === "unknown");
  document.title = `Crosscut: ${state}`;
  setContent("state", state);
  setContent("summary", summary);
  frozenWarning.currentTime = 0;
}

/** @returns {void} */
function updateBanner() {
  if (latest === null) {
    showBanner("unknown", "no current data", failure ?? "Connecting.");
    return;
  }
  const { status } = latest.data;
  const elapsedMs = computeElapsedMs(latest.requestedAt);
  // The reported age already includes the time for which the standby has waited for its peers.
  const addedAgeMs = Math.max(0, elapsedMs - latest.data.wait_ms);
  const freshClass = FRESH_STATE_CLASSES[status.state];
  // Browsers throttle the timers of a hidden page, and show its last frame when it returns.
  const isReadable = failure === null && !document.hidden;
  if (isReadable && freshClass !== undefined && elapsedMs < RESPONSE_LIFETIME_MS) {
    const time = new Date(latest.requestedAt.wallMs).toISOString().slice(11, 19);
    const summary = `${describeCut(status, 0)} at ${time} UTC by this browser's clock`;
    showBanner(freshClass, status.state, summary);
  } else if (isReadable && freshClass === undefined) {
    // A response takes seconds when most standbys are unreachable, and must stay readable then.
    showBanner(
      "critical",
      status.state,
      `${describeCut(status, addedAgeMs)} now. Last update ${formatDuration(elapsedMs)} ago.`,
    );
  } else {
    showBanner(
      "unknown",
      "no current data",
      `${failure ?? "Waiting for an answer."} Last update ${formatDuration(elapsedMs)} ago. ${describeCut(status, addedAgeMs)} now.`,
    );
  }
}

/** @returns {void} */
function updatePanels() {
  if (latest === null) return;
  const { node, cluster_id: clusterId, status, notices, age_history: ageHistory } = latest.data;
  const streamCount = status.sources.reduce((count, source) => count + source.streams.length, 0);
  setContent("origin", `Crosscut cluster ${clusterId.slice(0, 8)}\nserved by ${node}`);
  setContent("notices", ...renderNotices(notices));
  setContent("chart", ...renderAgeChart(ageHistory.peak_ages_ms, getElement("chart").clientWidth));
  setContent("link", ...renderLink(status.link));
  setContent("restorable", ...renderRestorable(status.restorable));
  setContent("lag-heading", `Lag of ${streamCount.toLocaleString("en")} streams`);
  setContent(
    "lag-map",
    ...renderLagMap(status.sources, status.failed_processes, filterInput.value.trim()),
  );
  getElement("lag-map").classList.toggle("compact", streamCount > MAX_SPACIOUS_STREAM_COUNT);
  setContent(
    "nodes",
    ...renderNodes(status.nodes),
    ...renderFailedProcesses(status.failed_processes),
  );
}

/** @returns {Promise<void>} */
async function refreshStatus() {
  const requestedAt = readClocks();
  try {
    const response = await fetch(`status.json?history_s=${historyInput.value}`, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) {
      latest = { data: await response.json(), requestedAt };
      updatePanels();
      failure = null;
    } else {
      failure = `The standby reports: ${(await response.text()).trim()}.`;
    }
  } catch (error) {
    failure = `Cannot read ${location.host} (${/** @type {Error} */ (error).message}); try another standby.`;
  }
  updateBanner();
}

/** @returns {Promise<void>} */
async function pollStatus() {
  const nextPollAtMs = performance.now() + POLL_INTERVAL_MS;
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, nextPollAtMs - performance.now());
}

filterInput.addEventListener("input", updatePanels);
window.addEventListener("resize", updatePanels);
document.addEventListener("visibilitychange", updateBanner);
setInterval(updateBanner, BANNER_INTERVAL_MS);
void pollStatus();
