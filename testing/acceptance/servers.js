// Runs a deployment's servers as child processes, which a test can signal or partition.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { ROOT, runProgram, waitUntil } from "./deployment.js";

const JVM_OPTIONS = [
  "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
  "--enable-native-access=ALL-UNNAMED",
  "--sun-misc-unsafe-memory-access=allow",
  "-XX:TieredStopAtLevel=1",
  "-XX:+UseSerialGC",
  "-Xmx1g",
  "-XX:MaxDirectMemorySize=16g",
  "-Dlucerna.cpu.placement=false",
  `--class-path=${join(ROOT, "clients/cli/target/lucerna.jar")}:${join(ROOT, "testing/tools/target/lucerna-tools.jar")}`,
];
const DIVERGENT_CLASS = "com.lucerna.exchange.faults.DivergentOperator";
const JAVA_HOME = (
  await runProgram("bash", ["-c", 'source bin/java-home.sh; echo "$JAVA_HOME"'], { cwd: ROOT })
).stdout.trim();

export class Servers {
  #children = new Map();
  #relays = [];
  #isBlocked = () => false;

  constructor(deployment) {
    this.deployment = deployment;
  }

  /** Returns the names in the deployment's scrape targets. */
  listNames() {
    return JSON.parse(this.deployment.readFile("prometheus-targets.json")).map((group) => group.labels.instance);
  }

  #startProcess(name, args, options = [], mainClass = "com.lucerna.exchange.cli.LucernaCommand") {
    const command = [join(JAVA_HOME, "bin/java"), ...JVM_OPTIONS, ...options, mainClass, ...args];
    const child = spawn("setpriv", ["--pdeathsig", "KILL", ...command, "--dir", this.deployment.directory]);
    const entry = { child, exit: once(child, "exit"), output: "" };
    [child.stdout, child.stderr].forEach((stream) => stream.on("data", (text) => (entry.output += text)));
    child.on("exit", (code) => code && console.error(`${name} exited with code=${code}:\n${entry.output}`));
    this.#children.set(name, entry);
    return entry;
  }

  /** Starts a server. An operator that `isDivergent` computes a wrong fee for every fill. */
  async startServer(name, { isDivergent = false } = {}) {
    const [kind, ...ids] = name.split("-");
    if (kind === "operator") {
      const options = [`-Dlucerna.redirect.ports=${await this.#startRelays(name, ids[0])}`];
      if (isDivergent) options.push("-Dlucerna.test.divergentFillInterval=1");
      this.#startProcess(
        name,
        [kind, "--generation", ids[0], "--id", ids[1]],
        options,
        isDivergent ? DIVERGENT_CLASS : undefined,
      );
    } else {
      this.#startProcess(name, kind === "registry" ? [name] : [kind, "--id", ids[0]]);
    }
  }

  /** Starts the process named "console", and returns its URL. */
  async startConsole() {
    const entry = this.#startProcess("console", ["console", "--port", "0"]);
    return (await waitUntil("the console prints its URL", () => entry.output.match(/http:\/\/localhost:\d+\//)))[0];
  }

  /** Routes the links from `source` to its peers through relays, and returns the redirects. */
  async #startRelays(source, generation) {
    const ports = [...this.deployment.readFile(`cluster-${generation}.toml`).matchAll(/peer_port = (\d+)/g)];
    const redirects = ports.map(async ([, port], id) => {
      const relay = { names: [source, `operator-${generation}-${id}`], sockets: new Set() };
      relay.server = createServer({ noDelay: true }, (socket) => {
        if (this.#isBlocked(relay.names)) return socket.destroy();
        relay.sockets.add(socket);
        const target = connect({ host: "127.0.0.1", port: Number(port), noDelay: true });
        pipeline(socket, target, socket, () => relay.sockets.delete(socket));
      });
      this.#relays.push(relay);
      await once(relay.server.listen(0, "127.0.0.1"), "listening");
      return `${port}=${relay.server.address().port}`;
    });
    return (await Promise.all(redirects)).join(",");
  }

  /** Cuts the links between each pair of operators for whose names `isBlocked` holds, and restores the others. */
  setPartition(isBlocked) {
    this.#isBlocked = isBlocked;
    for (const { names, sockets } of this.#relays) {
      if (isBlocked(names)) sockets.forEach((socket) => socket.destroy());
    }
  }

  sendSignal(name, signal) {
    this.#children.get(name).child.kill(signal);
  }

  async killProcesses(...names) {
    names.forEach((name) => this.sendSignal(name, "SIGKILL"));
    await Promise.all(names.map((name) => this.#children.get(name).exit));
  }

  async close() {
    await this.killProcesses(...this.#children.keys());
    this.#relays.forEach((relay) => relay.server.close());
  }
}
