// Runs a real fleet and opens its coordinators' pages in headless Chromium. Screenshots go to build/browser-fleet.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createOutputDirectory, launchBrowser, readOutput, root } from "./support.js";

const TIMEOUT_MILLIS = 120_000;
const outputRoot = createOutputDirectory("browser-fleet");
const environment = { ...process.env, JAVA_OPTS: "-Xmx700m -XX:TieredStopAtLevel=1" };
const commands = [];

function startCommand(...args) {
  const child = spawn("./crashpoint", args, { cwd: root, env: environment });
  const command = { child, output: "", exit: once(child, "close").then(([status]) => status) };
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (command.output += text));
  commands.push(command);
  return command;
}

after(async () => {
  for (const { child, exit } of commands.reverse()) {
    child.kill("SIGCONT");
    child.kill("SIGTERM");
    await exit;
  }
});

async function waitUntil(description, getValue) {
  for (const start = Date.now(); Date.now() - start < TIMEOUT_MILLIS; await sleep(250)) {
    const value = await getValue();
    if (value) return value;
  }
  assert.fail(`timed out waiting until ${description}`);
}

const processFile = path.join(outputRoot, "fleet/processes.json");
const fleet = startCommand("fleet", "up", "--data", path.dirname(processFile), "--store", "replicated", "--workers", "0");
await waitUntil("the fleet is ready", () => fs.existsSync(processFile));
const { urls, token_file: tokenFile, processes } = JSON.parse(fs.readFileSync(processFile, "utf8"));
environment.CRASHPOINT_TOKEN = fs.readFileSync(tokenFile, "utf8").trim();
const coordinators = ["--coordinator", urls.join(",")];
const worker = startCommand("worker", "--threads", "1", "--data", path.join(outputRoot, "worker"), ...coordinators);
const browser = await launchBrowser();
const httpCredentials = { username: "", password: environment.CRASHPOINT_TOKEN };
const page = await browser.newPage({ httpCredentials });
// A page's periodic reload would interrupt `goto`, or replace the document during an assertion.
await page.addInitScript(() => {
  navigation.addEventListener("navigate", (event) => {
    if (event.userInitiated || event.destination.url !== location.href) return;
    event.preventDefault();
  });
});

/** Opens `url` once in a tab of its own, which then changes only through its periodic reloads. */
async function openReloadingPage(url) {
  const reloadingPage = await browser.newPage({ httpCredentials });
  await reloadingPage.goto(url);
  return reloadingPage;
}

function waitForReloadedText(reloadingPage, selector, pattern) {
  return reloadingPage.locator(selector, { hasText: pattern }).waitFor({ timeout: TIMEOUT_MILLIS });
}

/** Starts `crashpoint check`, and returns it with the address that it prints. */
async function submitCampaign(name, ...args) {
  const check = startCommand("check", ...args, "--threads", "1", "--output", path.join(outputRoot, name), ...coordinators);
  const [url, id] = await waitUntil("check prints its page", () => check.output.match(/http:\S+\/campaigns\/(\w+)/));
  return { check, url, id };
}

function waitForText(url, selector, pattern) {
  return waitUntil(`${selector} of ${url} matches ${pattern}`, async () => {
    await page.goto(url);
    return pattern.test((await page.locator(selector).allTextContents()).join());
  });
}

async function saveScreenshots(name) {
  for (const width of [390, 1366]) {
    await page.setViewportSize({ width, height: 600 });
    await page.screenshot({ path: path.join(outputRoot, `${name}-${width}.png`), fullPage: true });
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is wider than ${width} px`);
  }
}

test("fleet up prints the address of the list, which is empty", async () => {
  await waitForText(fleet.output.match(/campaigns are at (\S+)/)[1], "#fleet-size", /^1 worker/);
  assert.match(await page.innerText("main"), /no campaign/);
  assert.equal((await page.goto(`${urls[0]}/campaigns/%3Cimg%20id=injected%3E`)).status(), 404);
  assert.match(await page.innerText("header"), /<img id=injected>/);
});

test("a finished campaign shows its verdict and report on every coordinator", async () => {
  const listPage = await openReloadingPage(urls[0]);
  const { check, id } = await submitCampaign("finished", "--runs", "20");
  assert.equal(await check.exit, 0, check.output);
  await waitForReloadedText(listPage, `#campaign-${id}`, /pass/);
  await listPage.close();
  for (const url of urls) {
    await page.goto(url);
    await page.getByText(id).click();
    assert.deepEqual(await page.locator("#verdict, #state, #runs").allTextContents(), ["pass", "finished", "20 of 20"]);
  }
  assert.match(await page.innerText("#attach"), new RegExp(`check --attach ${id}`));
  await saveScreenshots("finished");
  await page.getByText("Open the report").click();
  assert.match(await page.innerText("h1"), /pass.*20 runs/is);

  await page.goto(urls[0]);
  await page.getByText("Filter").click();
  for (const [filter, pattern] of [["RAFT", /target raft · build \w+[^]*submitted \d{4}-\d\d-\d\d/], ['"><img id=injected>', /^No campaign matches/]]) {
    await page.getByLabel("filter").fill(filter);
    await Promise.all([page.waitForURL((url) => url.searchParams.get("filter") === filter), page.keyboard.press("Enter")]);
    assert.match(await page.innerText("main"), pattern);
    assert.equal(await page.locator("#injected").count(), 0);
  }
});

test("the history of findings outlasts its campaigns, omits gates, and has filters", async () => {
  const bugs = { bugs: [{ owner: "<b id=injected>storage</b>", findings: ["unsynced-write of log/*"] }] };
  fs.writeFileSync(path.join(outputRoot, "bugs.yaml"), JSON.stringify(bugs));
  const config = path.join(outputRoot, "night.yaml");
  fs.writeFileSync(config, JSON.stringify({ runs: 16, bugs: "bugs.yaml", steps: [{ write: 3 }, { crash: "B" }, { restart: "B" }] }));
  const library = ["--library", readOutput("mutants/build", "mutants/ack-before-log-sync.patch")];
  const campaigns = [
    ["night", 1, ...library],
    ["gate", 1, ...library, "--against", "raft"],
    ["night", 0, "--baseline", path.join(outputRoot, "night")],
  ];
  for (const [name, status, ...args] of campaigns) {
    const { check, id } = await submitCampaign(name, config, ...args);
    assert.equal(await check.exit, status, check.output);
    assert.equal(await startCommand("fleet", "prune", "--older-than", "1ms", ...coordinators).exit, 0);
    assert.equal((await page.goto(`${urls[0]}/campaigns/${id}`)).status(), 404);
  }

  await page.goto(urls[1]);
  await page.getByRole("link", { name: "Findings" }).click();
  const finding = page.locator(".group", { hasText: "<b id=injected>storage</b>" });
  assert.match(await finding.innerText(), /fixed Missing fsync[^]*default settings[^]*First seen on \d{4}-\d\d-\d\d in [0-9a-f]{16}/);
  assert.match((await finding.locator(".rates span").allTextContents()).join(" "), /^[\d.]+% fixed$/);
  await saveScreenshots("findings");
  for (const [text, state, count] of [["STORAGE", "fixed", 1], ["STORAGE", "new", 0], ['"><img id=injected>', "fixed", 0]]) {
    await page.getByLabel("text").fill(text);
    await page.getByLabel("state").selectOption(state);
    await Promise.all([page.waitForURL(({ searchParams }) => searchParams.get("text") === text && searchParams.get("state") === state), page.click("button")]);
    assert.equal(await page.locator(".group").count(), count);
    assert.equal(await page.locator("#injected").count(), 0);
  }
});

test("the history agrees with the report after a local baseline, and when a bug returns", async () => {
  const config = path.join(outputRoot, "returning.yaml");
  fs.writeFileSync(config, JSON.stringify({ runs: 16, steps: [{ write: 3 }, { crash: "B" }, { restart: "B" }] }));
  const bug = "mutants/ack-before-log-sync.patch";
  const firstLibrary = readOutput("mutants/build", bug, "mutants/legal/leader-steps-down-late.patch");
  const library = ["--library", readOutput("mutants/build", bug)];
  const directory = path.join(outputRoot, "returning");
  const readSummary = () => JSON.parse(fs.readFileSync(path.join(directory, "summary.json"), "utf8"));
  const localCheck = startCommand("check", config, "--library", firstLibrary, "--threads", "1", "--output", directory);
  assert.equal(await localCheck.exit, 1, localCheck.output);
  const { build: firstBuild, findings: [{ id }] } = readSummary();

  for (const [status, exitStatus, ...args] of [["ongoing", 1, ...library], ["fixed", 0], ["new", 1, ...library]]) {
    const { check } = await submitCampaign("returning", config, "--baseline", directory, ...args);
    assert.equal(await check.exit, exitStatus, check.output);
    const { findings, earlier_findings: earlierFindings } = readSummary();
    assert.equal([...findings, ...earlierFindings].find((finding) => finding.id === id).status, status);
    await page.goto(`${urls[0]}/findings`);
    await page.getByLabel("series").selectOption(await page.locator("option", { hasText: "returning.yaml" }).getAttribute("value"));
    await page.getByLabel("state").selectOption(status);
    await Promise.all([page.waitForURL(({ searchParams }) => searchParams.get("state") === status), page.click("button")]);
    assert.match(await page.innerText(`#${id}`), new RegExp(`${status} Missing fsync[^]*First seen on \\S+ in ${firstBuild}`));
  }
  assert.match((await page.locator(`#${id} .rates span`).allTextContents()).join(" "), /% fixed [\d.]+%$/);
});

test("a time-limited campaign gets its verdict without its client, and its markup stays text", async () => {
  const config = path.join(outputRoot, "markup.yaml");
  fs.writeFileSync(config, "steps: [write: 2, crash: B]");
  const library = readOutput("mutants/build", "checker/report/src/test/browser/markup.patch");
  // This campaign outlasts the test, so it is still running when its page is read.
  const running = await submitCampaign("running", config, "--library", library, "--time-limit", "50m");
  const assertMarkupIsText = async () => {
    assert.match(await page.innerText("main"), /<img id=injected src=x>/);
    assert.equal(await page.locator("#injected, script, img").count(), 0);
  };

  await waitForText(running.url, "#severities", /1 unavailability/);
  assert.equal(await page.textContent("#state"), "running");
  assert.match(await page.textContent("#time-left"), /^\d+ min \d+ s$/);
  assert.doesNotMatch(await page.innerText("body"), /\b(finished|ok|pass)\b/i);
  await assertMarkupIsText();
  await saveScreenshots("time-limited");

  assert.equal(await startCommand("fleet", "cancel", running.id, ...coordinators).exit, 0);
  const { check, url } = await submitCampaign("time-limited", config, "--library", library, "--time-limit", "15s");
  check.child.kill("SIGKILL");
  await waitForText(url, "#verdict", /violation/);
  assert.deepEqual(await page.locator("#verdict, #state").allTextContents(), ["violation", "finished"]);
  await assertMarkupIsText();
  await saveScreenshots("violation");

  await page.locator("#files").getByText(/^findings\/.*yaml$/).click();
  const scenario = (await page.innerText("body")).trim();
  assert.match(scenario, /steps/);
  await page.goto(url);
  await page.getByText("Open the report").click();
  await page.click("#index .entry a");
  const download = page.waitForEvent("download");
  await page.locator(".scenario-file").click();
  assert.equal(fs.readFileSync(await (await download).path(), "utf8").trim(), scenario);
});

test("a running campaign stalls, survives its coordinator, and is cancelled", async () => {
  const { check, url, id } = await submitCampaign("cancelled", "--runs", "100000");
  await waitForText(url, "#rate", /[1-9]/);
  await waitForText(url, "#workers", /^1 of 1$/);
  assert.equal(await page.textContent("#state"), "running");
  assert.match(await page.textContent("#time-left"), /^about /);
  await saveScreenshots("running");
  const failedIndex = urls.findIndex((candidate) => url.startsWith(`${candidate}/`));
  const survivorUrl = `${urls[(failedIndex + 1) % urls.length]}/campaigns/${id}`;
  const campaignPage = await openReloadingPage(survivorUrl);

  worker.child.kill("SIGSTOP");
  await waitForText(url, "#stall", /No worker .* is in contact/);
  assert.deepEqual(await page.locator("#state, #rate, #workers, #time-left").allTextContents(), ["stalled", "0.0", "0 of 0", "unknown"]);
  assert.match(await page.innerText("#oldest-task"), /oldest open task is (task|merge) \d+\. It started \d+ s ago/);
  await saveScreenshots("stalled");
  const stalledRuns = await page.textContent("#runs");
  await page.goto(urls[0]);
  assert.match(await page.innerText(`#campaign-${id}`), /stalled.*No worker/is);
  await saveScreenshots("list");
  await waitForReloadedText(campaignPage, "#state", /^stalled$/);

  process.kill(processes.find(({ name }) => name === `coordinator-${failedIndex}`).pid, "SIGKILL");
  // If that coordinator led the ledger, the survivor has no page until the election has ended.
  await waitForText(survivorUrl, "#state", /./);
  assert.deepEqual(await page.locator("#state, #runs").allTextContents(), ["stalled", stalledRuns]);
  worker.child.kill("SIGCONT");
  await waitForText(survivorUrl, "#runs", new RegExp(`^(?!${stalledRuns})\\d`));
  await waitForText(survivorUrl, "#state", /^running$/);
  await waitForReloadedText(campaignPage, "#state", /^running$/);

  assert.equal(await startCommand("fleet", "cancel", id, ...coordinators).exit, 0);
  await waitForText(survivorUrl, "#stop-cause", /was cancelled/);
  assert.deepEqual(await page.locator("#verdict, #state").allTextContents(), ["cancelled"]);
  await saveScreenshots("cancelled");
  await waitForReloadedText(campaignPage, "#stop-cause", /was cancelled/);
  await campaignPage.close();
  assert.equal(await check.exit, 3, check.output);
  assert.match(check.output, /^error: campaign \w+ has no verdict: it was cancelled$/m);
});
