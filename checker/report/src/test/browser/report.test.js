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
