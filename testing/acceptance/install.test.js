// deploy/systemd/install, with stand-ins for the commands that it runs.
import assert from "node:assert/strict";
import { cpSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ROOT, createTemporaryDirectory, removeDirectory, runProgram } from "./deployment.js";

/** Returns the script's exit code and its calls of systemctl. */
async function runInstallation(checkExitCode, existingFileNames = []) {
  const directory = createTemporaryDirectory();
  try {
    cpSync(join(ROOT, "deploy/systemd"), join(directory, "deploy/systemd"), { recursive: true });
    mkdirSync(join(directory, "bin"));
    existingFileNames.forEach((name) => writeFileSync(join(directory, name), ""));
    const scripts = {
      lucerna: `case "$*" in
        "host install bundle") echo "installed node=operator-1-0 fingerprint=00" ;;
        "doctor --before-restart operator-1-0") exit ${checkExitCode} ;;
        *) exit 2 ;;
      esac`,
      systemctl: 'echo "$*" >>"$LUCERNA_DIR/calls"',
      id: "",
      chown: "",
    };
    for (const [name, body] of Object.entries(scripts)) {
      writeFileSync(join(directory, "bin", name), `#!/bin/sh\n${body}\n`, { mode: 0o755 });
    }
    const env = {
      PATH: `${join(directory, "bin")}:${process.env.PATH}`,
      LUCERNA_DIR: directory,
      LUCERNA_UNIT_DIRECTORY: directory,
    };
    const exitCode = await runProgram(join(directory, "deploy/systemd/install"), ["bundle"], { env }).then(
      () => 0,
      (error) => error.code,
    );
    return { exitCode, calls: readFileSync(join(directory, "calls"), "utf8") };
  } finally {
    removeDirectory(directory);
  }
}

test("the installation restarts an operator that the majority does not need", async () => {
  const { exitCode, calls } = await runInstallation(0);
  assert.equal(exitCode, 0);
  assert.match(calls, /restart lucerna-operator@1-0/);
});

test("the installation restarts no operator that the majority needs", async () => {
  const { exitCode, calls } = await runInstallation(1);
  assert.equal(exitCode, 1);
  assert.doesNotMatch(calls, /restart/);
});

test("the installation removes the services of retired operators before it starts one", async () => {
  const units = ["lucerna-operator@2-1.service", "lucerna-operator@21-1.service"];
  const { exitCode, calls } = await runInstallation(0, ["cluster-2.retired", ...units]);
  assert.equal(exitCode, 0);
  assert.match(calls, /^disable lucerna-operator@2-1.service\nstop lucerna-operator@2-1.service\n.*restart/s);
  assert.doesNotMatch(calls, /21-1/);
});
