// Explains a race of the bundled library, and opens the page. Screenshots go to build/browser-explanation.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { createOutputDirectory, launchBrowser, readOutput, root } from "./support.js";

const directory = createOutputDirectory("browser-explanation");
const browser = await launchBrowser();

function runCommand(expectedStatus, ...args) {
  const result = spawnSync(path.join(root, "crashpoint"), args, { cwd: directory, encoding: "utf8" });
  assert.equal(result.status, expectedStatus, result.stdout + result.stderr);
  return result.stdout;
}

test("a finding's page leads to an explanation that names the racing method", async () => {
  const mutant = "checksum-instance-shared-between-threads";
  const library = path.resolve(root, readOutput("mutants/build", `mutants/${mutant}.patch`));
  const scenario = path.join(root, "mutants/scenarios", `${mutant}.yaml`);
  assert.match(runCommand(1, "check", scenario, "--library", library, "--fail-fast", "--output", "."), /explain +\S*crashpoint explain /);
  const page = await browser.newPage({ viewport: { width: 1366, height: 900 } });
  await page.goto(pathToFileURL(path.join(directory, "report.html")).href);
  await page.click("#index .entry a");
  const [, ...explainArguments] = (await page.innerText(".explain")).split(" ");
  runCommand(0, ...explainArguments, "--time-limit", "30s", "--output", "explanation");

  const requests = [];
  page.on("request", (request) => requests.push(request.url()));
  const url = pathToFileURL(path.join(directory, "explanation/explanation.html")).href;
  await page.goto(url);
  await page.screenshot({ path: path.join(directory, "explanation.png"), fullPage: true });

  assert.deepEqual(requests, [url]);
  assert.match(await page.innerText("#factors"), /(needed|undecided)\s+threads\.preemption: .*\s[\d,]+ of [\d,]+\s+0 of [\d,]+/);
  assert.ok((await page.locator("#chance circle").count()) >= 9);
  assert.match((await page.locator("#excerpt .entry-preemption").allInnerTexts()).join(), /Encoding\.computeChecksum[^]*CHECKSUM\./);
  assert.match(await page.innerText("#excerpt tr:last-child"), /violation/);
  for (const link of await page.locator("a").evaluateAll((links) => links.map((link) => link.href))) {
    assert.ok(fs.existsSync(new URL(link)), link);
  }
  const [, eventNumber] = (await page.locator("h2", { hasText: /^Threads/ }).textContent()).match(/^Threads at event (\d+), the (last before the )?violation$/);
  const file = path.join(createOutputDirectory("browser-explanation-copy"), "finding.yaml");
  fs.copyFileSync(path.join(directory, "explanation/finding.yaml"), file);
  assert.match(fs.readFileSync(file, "utf8"), /^target: raft$/m);
  runCommand(1, "replay", file, "--library", library);
  const listFrames = (lines) => lines.map((line) => line.trim()).filter((line) => line.startsWith("at ")).sort();
  const frames = listFrames(await page.locator("#threads .frames div:not(.source)").allTextContents());
  assert.notEqual(frames.length, 0);
  assert.deepEqual(frames, listFrames(runCommand(3, "replay", file, "--library", library, "--until", eventNumber).split("\n")));
  await page.setViewportSize({ width: 390, height: 900 });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than a phone");
});

test("the violation of a recovery shows the recovered state", async () => {
  const library = path.resolve(root, readOutput("mutants/build", "mutants/snapshot-and-voters-saved-separately.patch"));
  runCommand(1, "check", path.join(root, "examples/retained-voter.yaml"), "--library", library, "--fail-fast", "--output", "recovery");
  const [{ id }] = JSON.parse(fs.readFileSync(path.join(directory, "recovery/summary.json"), "utf8")).findings;
  runCommand(0, "explain", `recovery/findings/${id}.yaml`, "--library", library, "--time-limit", "30s", "--output", "recovery-explanation");
  const page = await browser.newPage();
  await page.goto(pathToFileURL(path.join(directory, "recovery-explanation/explanation.html")).href);

  const row = page.locator("#excerpt tr.changed");
  const [, lastIndex] = (await row.innerText()).match(/recovers .* last index (\d+), voters A,B,C/);
  assert.match(await row.locator("td:last-child").innerText(), new RegExp(`last ${lastIndex}, .* voters A,B,C$`));
});
