// Runs real campaigns and opens their reports in headless Chromium. Screenshots go to build/browser.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { createOutputDirectory, launchBrowser, readOutput, root } from "./support.js";

const outputRoot = createOutputDirectory("browser");
const browser = await launchBrowser();

function writeConfig(name, config) {
  const file = path.join(outputRoot, `${name}.yaml`);
  fs.writeFileSync(file, JSON.stringify(config));
  return file;
}

/** Runs `crashpoint check`, opens its report, and checks that the page is self-contained. */
async function openReport(name, expectedStatus, args) {
  const directory = path.join(outputRoot, name);
  const result = spawnSync("./crashpoint", ["check", ...args, "--output", directory], { cwd: root, encoding: "utf8" });
  assert.equal(result.status, expectedStatus, result.stdout + result.stderr);
  const page = await browser.newPage({ viewport: { width: 1366, height: 900 } });
  const requests = [];
  const messages = [];
  page.on("request", (request) => requests.push(request.url()));
  page.on("console", (message) => messages.push(message.text()));
  const url = pathToFileURL(path.join(directory, "report.html")).href;
  await page.goto(url);
  await page.screenshot({ path: `${directory}.png`, fullPage: true });
  assert.deepEqual({ requests, messages }, { requests: [url], messages: [] });
  return { page, directory, stdout: result.stdout };
}

test("a finding shows its crash, source lines, disk and voters", async () => {
  const library = readOutput("mutants/build", "mutants/snapshot-and-voters-saved-separately.patch");
  const { page, directory } = await openReport("finding", 1, ["examples/retained-voter.yaml", "--library", library, "--fail-fast"]);
  assert.equal(await page.textContent("#verdict"), "violation");
  assert.match(await page.innerText("#inputs"), /saved-separately.*\.jar[^]*retained-voter\.yaml, seed \d+[^]*none[^]*situations never reached/);
  const title = await page.textContent("#index .entry a");
  await page.click("#index .entry a");
  const finding = page.locator(".finding");

  assert.equal(await page.textContent("h1"), title);
  assert.equal(await finding.locator("svg .marker-crash").count(), 1);
  assert.match(await finding.locator(".calls").innerText(), /rename [^]*\.java:\d+[^]*Files\.move[^]*on B, phase install[^]*never ran/);
  assert.match(await finding.locator(".files").innerText(), /\.snapshot/);
  assert.match(await finding.locator(".answers").innerText(), /data\s+correct[^]*voters\s+incorrect\s+.*A,B,D\s+A,B,C/);
  assert.match(await finding.locator(".answers").innerText(), /vote\s+correct\s+term \d+, /);
  assert.match(await finding.locator(".suspects").innerText(), /\.java:\d+/);
  assert.match(await finding.locator(".undrawn").innerText(), /isolate/);
  const copy = `${directory}-copy`;
  fs.cpSync(directory, copy, { recursive: true });
  const [, ...replayArguments] = (await finding.locator(".command").innerText()).split(" ");
  assert.deepEqual(replayArguments.filter((argument) => path.isAbsolute(argument)), []);
  assert.equal(spawnSync(path.join(root, "crashpoint"), replayArguments, { cwd: copy }).status, 1);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click(".scenario-file")]);
  assert.deepEqual(fs.readFileSync(await download.path()), fs.readFileSync(path.join(copy, replayArguments[1])));
  await page.evaluate(() => scrollTo(0, 0));
  const boxes = await finding.locator("svg .label").evaluateAll((labels) => labels.map((label) => label.getBoundingClientRect().toJSON()));
  const isOverlapping = (first, second) => first.left < second.right && second.left < first.right && Math.abs(first.top - second.top) < 10;
  assert.deepEqual(boxes.filter((box, index) => boxes.slice(0, index).some((other) => isOverlapping(box, other))), []);
  // The source of docs/finding.png. It ends above the replay command, which holds local paths.
  const box = await finding.boundingBox();
  const faultBox = await finding.locator(".fault").boundingBox();
  const clip = { ...box, height: faultBox.y + faultBox.height + 12 - box.y };
  await page.screenshot({ path: path.join(outputRoot, "finding-excerpt.png"), fullPage: true, clip });

  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 390, height: 900 });
  await page.screenshot({ path: path.join(outputRoot, "finding-narrow-dark.png"), fullPage: true, clip: { x: 0, y: 0, width: 390, height: 2400 } });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than a phone");
  for (const element of [finding.locator(".marker-violation circle"), finding.locator(".node").first()]) {
    const { x, width } = await element.boundingBox();
    assert.ok(x >= 0 && x + width <= 390, `${element} is at x=${x}`);
  }
});

test("a write whose sync has failed is no missing sync", async () => {
  const library = readOutput("mutants/build", "mutants/torn-tail-treated-as-fatal.patch");
  const fault = { node: "A", phase: "follower", role: "log/N.log", call: "data-sync", occurrence: 1, kind: "eio" };
  const script = { runs: 1, scenario_seed: 145367563311273, disk: { model: "process" }, steps: ["settle"], addressed_faults: [fault] };
  const { page } = await openReport("failed-sync", 1, [writeConfig("failed-sync", script), "--library", library, "--fail-fast"]);
  await page.click("#index .entry a");

  assert.match(await page.innerText(".finding"), /right after the failed data-sync of log\/N\.log/);
  assert.doesNotMatch(await page.innerText("body"), /Missing fsync|unsynced-write/);
});

test("a campaign with only muted findings says so, and lists its groups and mutes", async () => {
  const muted = ["unsynced-write of snapshot/*", "no-progress: *"].map((signature) => ({ signature, reason: "The fix is in review", until: "2999-01-01" }));
  const config = writeConfig("muted", { runs: 40, disk: { model: "linux" }, faults: { io_errors: 0 }, muted });
  const library = readOutput("mutants/build", "mutants/snapshot-published-unsynced.patch");
  const { page, directory } = await openReport("muted", 4, [config, "--library", library]);

  assert.match(await page.innerText("h1"), /known-violations\s+about 1 bug \(\d findings\)/i);
  assert.match(await page.innerText("#warning"), /another bug can share/);
  assert.equal(await page.locator("#index .group").count(), 1);
  for (const { id, title, severity } of JSON.parse(fs.readFileSync(path.join(directory, "summary.json"), "utf8")).findings) {
    assert.equal(await page.textContent(`#${id} a`), title);
    assert.deepEqual(await page.locator(`#${id} .badge`).allTextContents(), [severity.replace("-", " "), "muted"]);
  }
  assert.match(await page.innerText("#mutes"), /snapshot\/\* matches unsynced-write-[^]*no-progress: \* matches no finding/);
  await page.setViewportSize({ width: 390, height: 1500 });
  await page.screenshot({ path: path.join(outputRoot, "muted-narrow.png") });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than a phone");
});

test("the work list names every finding with its owner, settings and five nights", async () => {
  const syncBug = "mutants/ack-before-log-sync.patch";
  const voteBug = "mutants/vote-term-and-candidate-split.patch";
  const owner = "<b id=injected>storage</b>";
  writeConfig("bugs", {
    bugs: [
      { owner, ticket: "https://tracker.example/RAFT-1", findings: ["unsynced-write of log/*"] },
      { title: "Split from its group", ticket: "javascript:alert(1)", findings: ["wrong-recovered-vote: *"] },
    ],
  });
  const config = writeConfig("night", { runs: 40, bugs: "bugs.yaml", steps: [{ write: 3 }, { crash: "B" }, { restart: "B" }, { elect: "B" }] });
  const nights = [[syncBug], [syncBug], [voteBug], [voteBug], [syncBug, voteBug]];
  const builds = [];
  let report;
  for (const [index, patches] of nights.entries()) {
    const baseline = report ? ["--baseline", report.directory] : [];
    report = await openReport("night", 1, [config, "--library", readOutput("mutants/build", ...patches), ...baseline]);
    // Each campaign of this test runs today, so its history gets an earlier date.
    const file = path.join(report.directory, "history.json");
    const text = fs.readFileSync(file, "utf8");
    const { date, build } = JSON.parse(text).nights.at(-1);
    fs.writeFileSync(file, text.replaceAll(date, `2020-01-0${index + 1}`));
    builds.push(build);
  }
  const { page, directory, stdout } = report;
  const { findings } = JSON.parse(fs.readFileSync(path.join(directory, "summary.json"), "utf8"));

  assert.match(await page.textContent("h2"), /^Work list/);
  assert.deepEqual((await page.locator("#index .entry > a:first-of-type").allTextContents()).sort(), findings.map(({ title }) => title).sort());
  const severities = ["data loss", "inconsistency", "unsafe protocol", "unavailability"];
  const ranks = (await page.locator("#index .group").evaluateAll((groups) => groups.map((group) => group.querySelector(".entry .badge").textContent))).map((label) => severities.indexOf(label));
  assert.deepEqual(ranks, ranks.filter((rank) => rank >= 0).sort());
  findings.forEach(({ title }) => assert.ok(stdout.slice(stdout.indexOf("\nreport ")).includes(title), title));

  const locateEntry = (prefix) => page.locator(`#${findings.find(({ signature }) => signature.startsWith(prefix)).id}`);
  const sync = locateEntry("unsynced-write of log/");
  assert.equal(await sync.locator(".owner").textContent(), owner);
  assert.equal(await sync.locator("a.ticket").getAttribute("href"), "https://tracker.example/RAFT-1");
  assert.equal(await sync.locator(".settings").textContent(), "default settings");
  await sync.locator("summary").click();
  assert.equal(await sync.locator("summary").textContent(), `First seen on 2020-01-01, in build ${builds[0]}`);
  assert.match((await sync.locator(".history td").allTextContents()).join(" "), /^[\d.]+% [\d.]+% fixed – [\d.]+%$/);
  const vote = locateEntry("wrong-recovered-vote: ");
  assert.equal(await vote.locator("summary").textContent(), `First seen on 2020-01-03, in build ${builds[2]}`);
  assert.equal(await page.locator(".group", { hasText: "Split from its group" }).locator(".entry").count(), 1);
  assert.equal(await page.locator("#injected, a[href^=javascript]").count(), 0);
  await page.screenshot({ path: path.join(outputRoot, "work-list.png") });
  await page.setViewportSize({ width: 390, height: 900 });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than a phone");
});

test("markup in an exception and a profile name stays text", async () => {
  const name = `<script id=injected>document.title="x"</script>"'&`;
  const config = writeConfig("markup", { runs: 16, profiles: [{ name, steps: [{ write: 2 }, { crash: "B" }] }] });
  const library = readOutput("mutants/build", "checker/report/src/test/browser/markup.patch");
  const { page, directory, stdout } = await openReport("markup", 1, [config, "--library", library, "--fail-fast"]);

  assert.equal(await page.locator("#injected, script, img").count(), 0);
  assert.equal(await page.textContent(".profiles"), name);
  await page.click("#index .entry a");
  assert.equal(await page.locator("#injected, script, img").count(), 0);
  assert.ok((await page.textContent(".message")).includes(`</title></svg><img id=injected src=x> "' &amp; ]]>`));
  assert.ok(!stdout.includes("\x1b"), "a terminal escape was printed");
  const failure = await page.evaluate(
    (xml) => new DOMParser().parseFromString(xml, "text/xml").querySelector(":root:not(:has(parsererror)) failure")?.textContent,
    fs.readFileSync(path.join(directory, "junit.xml"), "utf8"),
  );
  assert.ok(failure?.includes(name), "junit.xml is not well-formed");
  const [suiteSeconds, ...caseSeconds] = [...fs.readFileSync(path.join(directory, "junit.xml"), "utf8").matchAll(/ time="([\d.]+)"/g)].map((match) => Number(match[1]));
  assert.ok(suiteSeconds > 0 && Math.abs(caseSeconds.reduce((sum, seconds) => sum + seconds) - suiteSeconds) < 0.01);
});

test("an incomplete campaign shows its growth and the situation that it missed", async () => {
  const config = writeConfig("coverage", { runs: 100, faults: { io_errors: 0, lost_disk_percent: 0, rejoin_percent: 0 }, require: { situations: ["lost-disk"] } });
  const { page } = await openReport("coverage", 3, [config]);

  assert.match(await page.innerText("#checks"), /incomplete\s+situations\s+lost-disk/);
  assert.match(await page.innerText("#situations .required"), /lost-disk\s+never reached/);
  assert.match(await page.innerText("#recent-growth"), /the last \d+ runs added [\d,]+ of [\d,]+ event sequences/);
  assert.ok((await page.locator("#growth polyline").boundingBox()).height > 100);
});

test("the report of 200,000 runs is small", async (context) => {
  const config = writeConfig("large", { runs: 200000, strategy: "random", cluster: { voters: 1, spares: 0 }, steps: [{ write: 1 }] });
  const { page, directory } = await openReport("large", 0, [config]);

  assert.match(await page.innerText("h1"), /200,000 runs/);
  const byteCount = fs.statSync(path.join(directory, "report.html")).size;
  assert.ok(byteCount < 100_000, `report.html has ${byteCount} bytes`);
  context.diagnostic(`${byteCount} bytes, loaded in ${await page.evaluate(() => performance.getEntriesByType("navigation")[0].loadEventEnd)} ms`);
});
