import { createElement } from "./dom.js";
import { STALE_AGE_MS, classifyLag, formatDuration } from "./units.js";

const HEIGHT = 178;
const PLOT_TOP = 8;
const PLOT_BOTTOM = HEIGHT - 20;
const PLOT_LEFT = 54;
const MIN_AGE_MS = 50;
const MIN_TOP_AGE_MS = 3000;
const TICK_AGES_MS = [100, STALE_AGE_MS, 10_000, 60_000, 600_000, 3_600_000, 86_400_000];

/**
 * Draws the ages on a logarithmic axis, so that the 1 s line stays visible during a long outage.
 * @param {number[]} peakAgesMs one for each second, oldest first; negative if unknown
 * @param {number} width in pixels
 * @returns {Element[]}
 */
export function renderAgeChart(peakAgesMs, width) {
  const knownAgesMs = peakAgesMs.filter((ageMs) => ageMs >= 0);
  const peakAgeMs = Math.max(0, ...knownAgesMs);
  const topAgeMs = Math.max(MIN_TOP_AGE_MS, peakAgeMs * 1.3);
  const staleSeconds = knownAgesMs.filter((ageMs) => ageMs >= STALE_AGE_MS).length;
  /** @type {(ageMs: number) => number} */
  const computeY = (ageMs) =>
    PLOT_BOTTOM -
    ((PLOT_BOTTOM - PLOT_TOP) * Math.log(Math.max(1, ageMs / MIN_AGE_MS))) /
      Math.log(topAgeMs / MIN_AGE_MS);

  const barWidth = (width - PLOT_LEFT) / peakAgesMs.length;
  /** @type {Record<string, string>} */
  const pathsByClass = { unknown: "", good: "", warning: "", critical: "" };
  peakAgesMs.forEach((ageMs, index) => {
    const top = ageMs < 0 ? PLOT_TOP : computeY(ageMs);
    pathsByClass[classifyLag(ageMs < 0 ? null : ageMs)] +=
      `M${PLOT_LEFT + index * barWidth} ${PLOT_BOTTOM}V${top}h${Math.max(1, barWidth)}V${PLOT_BOTTOM}z`;
  });
  const gridLines = TICK_AGES_MS.filter((ageMs) => ageMs <= topAgeMs).flatMap((ageMs) => {
    const y = computeY(ageMs);
    const className = ageMs === STALE_AGE_MS ? "limit" : "grid";
    return [
      createElement("line", { class: className, x1: PLOT_LEFT, x2: width, y1: y, y2: y }),
      createElement(
        "text",
        { class: className, x: PLOT_LEFT - 6, y: y + 4, "text-anchor": "end" },
        formatDuration(ageMs),
      ),
    ];
  });
  const caption =
    knownAgesMs.length === 0
      ? "No proven age in this period."
      : `Peak ${formatDuration(peakAgeMs)}. The age reached 1 s in ${staleSeconds} of ${knownAgesMs.length} seconds.`;
  return [
    createElement(
      "svg",
      { width, height: HEIGHT, role: "img", "aria-label": "Age over time" },
      ...Object.entries(pathsByClass).map(([className, d]) =>
        createElement("path", { class: className, d }),
      ),
      ...gridLines,
      createElement(
        "text",
        { x: PLOT_LEFT, y: HEIGHT - 4 },
        `${formatDuration(peakAgesMs.length * 1000)} earlier`,
      ),
      createElement("text", { x: width, y: HEIGHT - 4, "text-anchor": "end" }, "last update"),
    ),
    createElement(
      "p",
      {},
      caption,
      knownAgesMs.length < peakAgesMs.length ? " Grey: no proven age." : "",
    ),
  ];
}
