export const STALE_AGE_MS = 1000;
const ELEVATED_LAG_MS = 500;
const MINUTE_MS = 60_000;
const HOUR_MS = 60 * MINUTE_MS;

/**
 * Rounds up, so that an upper bound stays one.
 * @param {number | null} milliseconds
 * @returns {string}
 */
export function formatDuration(milliseconds) {
  if (milliseconds === null) return "unknown";
  if (milliseconds <= 999) return `${Math.ceil(milliseconds)} ms`;
  const [unitMs, unit] =
    milliseconds < 2 * MINUTE_MS
      ? [1000, "s"]
      : milliseconds < 2 * HOUR_MS
        ? [MINUTE_MS, "min"]
        : [HOUR_MS, "h"];
  return `${Math.ceil(milliseconds / (unitMs / 10)) / 10} ${unit}`;
}

/**
 * @param {number} bytesPerSecond
 * @returns {string}
 */
export function formatRate(bytesPerSecond) {
  const megabits = (bytesPerSecond * 8) / 1e6;
  return `${megabits.toLocaleString("en", { maximumFractionDigits: megabits < 100 ? 1 : 0 })} Mbit/s`;
}

/**
 * @param {number} part
 * @param {number} whole
 * @returns {string}
 */
export function formatPercentage(part, whole) {
  return `${Math.min(100, Math.round((100 * part) / Math.max(1, whole)))}%`;
}

/**
 * @param {number | null} lagMs
 * @returns {string} the CSS class of the lag's severity
 */
export function classifyLag(lagMs) {
  if (lagMs === null) return "unknown";
  return lagMs < ELEVATED_LAG_MS ? "good" : lagMs < STALE_AGE_MS ? "warning" : "critical";
}
