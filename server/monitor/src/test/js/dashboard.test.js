import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { chromium } from "playwright-core";

const RESOURCE_DIRECTORY = new URL("../../main/resources/io/crosscut/monitor/", import.meta.url);

/** DashboardRoutesTest checks that a standby produces exactly this document. */
const FIXTURE_FILE = new URL("../resources/io/crosscut/monitor/healthy.json", import.meta.url);

const HEADERS = Object.fromEntries(
  readResource("response-headers.properties")
    .trim()
    .split("\n")
    .map((line) => line.split("=")),
);

/** @type {Record<string, string>} */
const MEDIA_TYPES = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {DashboardData} */
let data;
/** @type {(response: import("node:http").ServerResponse) => void} */
let answerStatusRequest;
/** @type {string[]} */
let pageErrors;

const server = createServer((request, response) => {
  const path = request.url === "/" ? "/index.html" : String(request.url);
  if (path.startsWith("/status.json")) {
    answerStatusRequest(response);
  } else {
    response.writeHead(200, { ...HEADERS, "Content-Type": MEDIA_TYPES[extname(path)] });
    response.end(readResource(`dashboard${path}`));
  }
});

/** @type {(name: string) => string} */
function readResource(name) {
  return readFileSync(new URL(name, RESOURCE_DIRECTORY), "utf8");
}

/** @type {typeof answerStatusRequest} */
function sendData(response) {
  response.writeHead(200, HEADERS).end(JSON.stringify(data));
}

/** @type {(expectedState: string) => Promise<void>} */
async function openDashboard(expectedState) {
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await page.goto(`http://127.0.0.1:${port}/`);
  await waitForState(expectedState);
}

/** @type {(state: string) => Promise<void>} */
function waitForState(state) {
  return page.locator("#state", { hasText: state }).waitFor();
}

/** @type {(selector: string, expected: RegExp) => Promise<void>} */
async function assertText(selector, expected) {
  assert.match(String(await page.textContent(selector)), expected);
}

/** @returns {Promise<import("node:http").ServerResponse>} */
function holdNextResponse() {
  return new Promise((resolve) => (answerStatusRequest = resolve));
}

describe("dashboard", () => {
  before(async () => {
    assert.ok(process.env.CHROMIUM, "install chromium, or set CHROMIUM to its path");
    browser = await chromium.launch({
      executablePath: process.env.CHROMIUM,
      args: ["--disable-gpu", "--disable-quic"],
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
  });

  after(async () => {
    server.closeAllConnections();
    server.close();
    await browser.close();
  });

  beforeEach(async () => {
    data = JSON.parse(readFileSync(FIXTURE_FILE, "utf8"));
    answerStatusRequest = sendData;
    pageErrors = [];
    page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on("console", (message) => {
      if (!message.location().url.includes("status.json")) pageErrors.push(message.text());
    });
  });

  afterEach(async () => {
    await page.close();
    assert.deepEqual(pageErrors, [], "script errors and violations of the content security policy");
  });

  test("shows every part of the status", async () => {
    await openDashboard("healthy");
    await assertText("#summary", /Cut 5000, at most 180 ms old/);
    await assertText("#chart", /Peak 2.4 s. The age reached 1 s in 2 of 5 seconds/);
    await assertText("#link", /40 Mbit\/s 40% of 100 Mbit\/s.*Backlog: none/);
    await assertText("#restorable", /2000 to 5000 about 5 min.*Gaps: 3000 to 3200.*Held: 1500/);
    await assertText("#notices", /database-0 from group 1 to 2/);
    await assertText("#nodes", /standby-0 up disk 25%/);
  });

  for (const sourceCount of [14, 70]) {
    test(`shows 1,120 streams of ${sourceCount} sources without scrolling`, async () => {
      const streamCount = 1120 / sourceCount;
      const [source] = data.status.sources;
      data.status.state = "stale";
      data.status.sources = Array.from({ length: sourceCount }, (_, index) => ({
        ...source,
        name: `database-${index}`,
        group: 1 + (index % 10),
        target_group: null,
        streams: [...Array(streamCount).keys()].map(
          (offset) => `db/${streamCount * index + offset}`,
        ),
      }));
      Object.assign(data.status.sources[9], { lag_ms: 42_000, blocking: true });
      await openDashboard("stale");

      assert.equal(await page.locator("#lag-map .stream").count(), 1120);
      await assertText(".group:first-child .blocking span", /database-9$/);
      const box = await page.locator("#lag-map").boundingBox();
      assert.ok(box !== null && box.y + box.height <= 900, JSON.stringify(box));

      await page.fill("#stream-filter", "db/1119");
      assert.equal(await page.locator("#lag-map .stream").count(), 1);
      await page.setViewportSize({ width: 390, height: 800 });
      await page.locator("#chart svg[width^='3']").waitFor();
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
    });
  }

  test("shows a failed service and spare in the panels", async () => {
    data.status.state = "degraded";
    data.status.failed_processes = [
      { kind: "service", name: "database-0" },
      { kind: "spare", name: "agent-0" },
    ];
    await openDashboard("degraded");

    assert.deepEqual(await page.locator("#nodes .critical").allTextContents(), [
      "database-0 down",
      "agent-0 down",
    ]);
    await assertText("#lag-map .source.critical", /database-0down/);
  });

  test("lists every hold as text", async () => {
    data.status.restorable.held_epochs = [1100, 1200, 1300, 1400, 1500];
    await openDashboard("healthy");
    await assertText("#restorable", /Held: 1100, 1200, 1300, 1400, 1500\./);
  });

  test("does not add the standby's wait to the age again", async () => {
    Object.assign(data.status, { state: "stale", age_ms: 7_200_000 });
    data.wait_ms = 3_600_000;
    await openDashboard("stale");
    await holdNextResponse();
    await page.evaluate(() => {
      const readWallClock = Date.now;
      Date.now = () => readWallClock() + 3 * 3_600_000;
    });
    await page.locator("#summary", { hasText: /Last update 3.1 h ago/ }).waitFor();
    await assertText("#summary", /at most 4.1 h old now/);
  });

  test("shows names as text", async () => {
    const name = '"><img src=x><u>name</u>';
    data.node = data.status.nodes[0].name = data.notices[0].text = name;
    Object.assign(data.status.sources[0], { name, streams: [name] });
    await openDashboard("healthy");

    assert.equal(await page.locator("img, u").count(), 0);
    assert.equal(await page.getByText(name).count(), 4);
  });

  test("reports a failed request at once, and recovers", async () => {
    await openDashboard("healthy");
    answerStatusRequest = (response) => response.writeHead(503).end("no standby can answer");
    await waitForState("no current data");
    await assertText("#summary", /no standby can answer.*Cut 5000, at most [\d.]+ s old/);
    assert.equal(await page.title(), "Crosscut: no current data");
    assert.equal(await page.locator("body.outdated").count(), 1);

    answerStatusRequest = sendData;
    await waitForState("healthy");
    answerStatusRequest = (response) => response.destroy();
    await waitForState("no current data");
    await assertText("#summary", /Cannot read 127.0.0.1/);
  });

  test("stops looking fresh while a request hangs, and distrusts its late response", async () => {
    await openDashboard("healthy");
    const response = await holdNextResponse();
    await page.locator("#summary", { hasText: /Last update ([5-9]|\d\d)[\d.]* s ago/ }).waitFor();

    const nextRequest = holdNextResponse();
    sendData(response);
    await nextRequest;
    await assertText("#state", /no current data/);
  });

  test("keeps a stale state readable while a request hangs, with a growing age", async () => {
    Object.assign(data.status, { state: "stale", age_ms: 2000 });
    await openDashboard("stale");
    await holdNextResponse();
    await page.locator("#summary", { hasText: /at most [5-9][\d.]* s old now/ }).waitFor();
    await assertText("#state", /stale/);
  });

  test("adds the time of a suspension, in which the monotonic clock stops", async () => {
    await openDashboard("healthy");
    await holdNextResponse();
    await page.evaluate(() => {
      const readWallClock = Date.now;
      Date.now = () => readWallClock() + 3 * 3_600_000;
    });
    await waitForState("no current data");
    await assertText("#summary", /Cut 5000, at most 3.1 h old/);
  });

  test("stops looking fresh as soon as it is hidden", async () => {
    await openDashboard("healthy");
    const title = await page.evaluate(() => {
      Object.defineProperty(document, "hidden", { value: true });
      document.dispatchEvent(new Event("visibilitychange"));
      return document.title;
    });
    assert.equal(title, "Crosscut: no current data");
  });

  test("covers the state when its timers stop", async () => {
    await openDashboard("healthy");
    await holdNextResponse();
    const opacity = await page.locator("#frozen-warning").evaluate(async (warning) => {
      for (let id = window.setTimeout(() => {}); id > 0; id--) clearTimeout(id);
      await warning.getAnimations()[0].finished;
      return getComputedStyle(warning).opacity;
    });
    assert.equal(opacity, "1");
  });
});
