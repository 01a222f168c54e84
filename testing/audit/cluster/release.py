"""A private copy of the build under test, which later changes to the checkout cannot affect."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Release:
    launcher: Path
    interposer: Path

    def read_server_options(self, kind: str) -> list[str]:
        """Returns the JVM options of a server's systemd unit, less those that claim its whole heap at the start."""
        unit = next((self.launcher.parents[1] / "deploy/systemd").glob(f"lucerna-{kind}*.service"))
        options = re.findall(r'LUCERNA_JAVA_OPTIONS=([^"]*)', unit.read_text())[0].split()
        heap_prefixes = ("-Xms", "-XX:+AlwaysPreTouch", "-Dlucerna.heap.touch")
        kept_options = [option for option in options if not option.startswith(heap_prefixes)]
        # The default initial heap is 1/64 of the machine's memory, and ZGC allocates it at the start.
        return [*kept_options, "-Xms128m"]


def copy_release(build: Path, destination: Path) -> Release:
    """build is a checkout, which is compiled if necessary, or an unpacked distribution."""
    subprocess.run([build / "bin/lucerna", "--version"], check=True, stdout=subprocess.DEVNULL)
    shutil.copytree(build / "bin", destination / "bin")
    shutil.copytree(build / "deploy/systemd", destination / "deploy/systemd")
    (destination / "lib").mkdir()
    checkout_jars = [build / "clients/cli/target/lucerna.jar", build / "testing/tools/target/lucerna-tools.jar"]
    for jar in list(build.glob("lib/*.jar")) or checkout_jars:
        shutil.copy(jar, destination / "lib")
    interposer, source = destination / "lib/interposer.so", Path(__file__).with_name("interposer.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-Wall", "-o", interposer, source, "-ldl"], check=True)
    return Release(destination / "bin/lucerna", interposer)
