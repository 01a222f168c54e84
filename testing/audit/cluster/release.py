"""A private copy of the build under test, which later changes to the checkout cannot affect."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Release:
    launcher: Path
    interposer: Path


def copy_release(build: Path, destination: Path) -> Release:
    """build is a checkout, which is compiled if necessary, or an unpacked distribution."""
    subprocess.run([build / "bin/lucerna", "--version"], check=True, stdout=subprocess.DEVNULL)
    shutil.copytree(build / "bin", destination / "bin")
    (destination / "lib").mkdir()
    jar = next(path for path in (build / "lib/lucerna.jar", build / "clients/cli/target/lucerna.jar") if path.exists())
    shutil.copy(jar, destination / "lib")
    interposer, source = destination / "lib/interposer.so", Path(__file__).with_name("interposer.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-Wall", "-o", interposer, source, "-ldl"], check=True)
    return Release(destination / "bin/lucerna", interposer)
