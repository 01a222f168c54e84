// Runs the lucerna command against a temporary deployment on loopback.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const LUCERNA = join(ROOT, "bin", "lucerna");
export const runProgram = promisify(execFile);

export async function waitUntil(description, getValue, timeoutMs = 300_000) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (Date.now() > deadline) throw new Error(`timed out waiting until ${description}`);
    await sleep(100);
  }
}

export const createTemporaryDirectory = () => mkdtempSync(join(tmpdir(), "lucerna-"));
export const removeDirectory = (directory) => rmSync(directory, { recursive: true, force: true, maxRetries: 20 });

export class Deployment {
  constructor(directory) {
    this.directory = directory;
  }

  async run(...args) {
    return (await runProgram(LUCERNA, args.map(String), { env: { ...process.env, LUCERNA_DIR: this.directory } }))
      .stdout;
  }

  readFile(name) {
    return readFileSync(join(this.directory, name), "utf8");
  }

  listWebPorts() {
    return [...this.readFile("lucerna.toml").matchAll(/web_port = (\d+)/g)].map((match) => Number(match[1]));
  }

  /** Returns the fields that the command prints: account, key, web_key and secret. */
  async createAccount(scopes) {
    const line = await this.run("admin", "create-account", "--scopes", scopes);
    return Object.fromEntries(
      line
        .trim()
        .split(" ")
        .map((field) => field.split("=")),
    );
  }

  async close() {
    await this.run("cluster", "down");
    removeDirectory(this.directory);
  }
}

/** Starts `lucerna demo` in `directory`, and returns once it has printed the console's address. */
export async function startDemo(command, directory) {
  const child = spawn(command, ["demo"], { cwd: directory, stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  let output = "";
  child.stdout.on("data", (text) => (output += text));
  const stop = async () => {
    child.kill("SIGINT");
    await exit;
  };
  try {
    const [consoleUrl] = await waitUntil(
      "the demo prints its console's address",
      () => {
        if (child.exitCode !== null) throw new Error(`the demo exited:\n${output}`);
        return output.match(/http:\/\/localhost:\d+\//);
      },
      900_000,
    );
    const [, deploymentDirectory] = await waitUntil("the demo prints its directory", () =>
      output.match(/LUCERNA_DIR=(\S+)/),
    );
    return { consoleUrl, deploymentDirectory, stop };
  } catch (error) {
    await stop();
    throw error;
  }
}
