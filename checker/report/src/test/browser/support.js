// What the browser tests share.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const root = fileURLToPath(new URL("../../../../..", import.meta.url));

export const readOutput = (program, ...args) => execFileSync(program, args, { cwd: root, encoding: "utf8" }).trim();

/** Returns the empty directory build/`name`. */
export function createOutputDirectory(name) {
  const directory = path.join(root, "build", name);
  fs.rmSync(directory, { recursive: true, force: true });
  fs.mkdirSync(directory, { recursive: true });
  return directory;
}

/** Returns a headless Chromium, which is closed after the calling file's tests. */
export async function launchBrowser() {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? readOutput("which", "chromium"),
    args: ["--disable-quic", "--disable-background-networking", "--disable-component-update"],
  });
  after(() => browser.close());
  return browser;
}
