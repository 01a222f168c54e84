// Opens pages in Chromium.
import { join } from "node:path";
import { chromium } from "playwright-core";
import { runProgram, waitUntil } from "./deployment.js";

const TIMEOUT_MS = 120_000;

export async function launchBrowser() {
  const executablePath = (await runProgram("sh", ["-c", "command -v chromium"])).stdout.trim();
  return chromium.launch({ executablePath });
}

/** Opens a page, which adds its script errors and its requests to other origins to `problems`. */
export async function openConsole(browser, url, problems) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  page.setDefaultTimeout(300_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  return page;
}

/** Returns the text of the matching elements, with one space for any white space. */
export const readText = async (page, selector) =>
  (await page.locator(selector).allInnerTexts()).join(" ").replace(/\s+/g, " ").trim();

export async function waitForText(page, selector, pattern) {
  let text;
  await waitUntil(
    `selector=${selector} matches ${pattern}`,
    async () => pattern.test((text = await readText(page, selector))),
    TIMEOUT_MS,
  ).catch((error) => {
    throw new Error(`${error.message}; text=${text}`);
  });
}

/** Saves the page for a visual review, if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}
