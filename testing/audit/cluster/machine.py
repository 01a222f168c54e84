"""The disk and the wall clock of one server. interposer.c is the other side of the control directory."""

import contextlib
import os
import random
import shutil
import struct
from pathlib import Path
from typing import Literal, get_args

Control = Literal[
    "clock_offset_s", "sync_delay_us", "is_stalled", "is_full", "break_before", "break_after", "is_at_breakpoint"
]
_CONTROL_OFFSETS: dict[Control, int] = {control: 8 * index for index, control in enumerate(get_args(Control))}
_UNDO_HEADER = struct.Struct("<qqq")


class Machine:
    """Methods that change files require a stopped server."""

    def __init__(self, control_directory: Path, disk_directories: list[Path]) -> None:
        self.control_directory = control_directory
        self._disk_directories = disk_directories
        control_directory.mkdir(parents=True)
        (control_directory / "control").write_bytes(bytes(8 * len(_CONTROL_OFFSETS)))

    def set_control(self, control: Control, value: int) -> None:
        with (self.control_directory / "control").open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("<q", value), _CONTROL_OFFSETS[control])

    def get_control(self, control: Control) -> int:
        content = (self.control_directory / "control").read_bytes()
        return int(struct.unpack_from("<q", content, _CONTROL_OFFSETS[control])[0])

    def keep_unsynced_writes(self) -> None:
        for path in self.control_directory.glob("*.*"):
            path.unlink()

    def drop_unsynced_writes(self, generator: random.Random) -> None:
        """Undoes all of each file's writes since its last sync, or a random number of the last ones."""
        for undo_path in sorted(self.control_directory.glob("*.undo")):
            undo, records, index = undo_path.read_bytes(), [], 0
            while index + _UNDO_HEADER.size <= len(undo):
                offset, file_size, length = _UNDO_HEADER.unpack_from(undo, index)
                index += _UNDO_HEADER.size + length
                records.append((offset, file_size, undo[index - length : index]))
            kept_count = generator.choice([0, generator.randint(0, len(records))])
            with contextlib.suppress(FileNotFoundError), undo_path.with_suffix(".file").open("r+b") as file:
                for offset, file_size, old_bytes in reversed(records[kept_count:]):
                    os.pwrite(file.fileno(), old_bytes, offset)
                    file.truncate(file_size)
        self.keep_unsynced_writes()

    def wipe_disk(self) -> None:
        for directory in self._disk_directories:
            shutil.rmtree(directory, ignore_errors=True)

    def save_disk(self) -> None:
        for index, directory in enumerate(self._disk_directories):
            directory.mkdir(exist_ok=True)
            shutil.copytree(directory, self.control_directory / f"copy-{index}")

    def restore_disk(self) -> None:
        self.wipe_disk()
        for index, directory in enumerate(self._disk_directories):
            (self.control_directory / f"copy-{index}").rename(directory)

    def corrupt_disk(self, generator: random.Random) -> None:
        """Overwrites bytes of up to four files that hold data, or truncates or deletes them."""
        paths = sorted(path for directory in self._disk_directories for path in directory.iterdir() if path.is_file())
        contents = {path: content for path in paths if (content := path.read_bytes()).rstrip(b"\0")}
        for path in generator.sample(list(contents), min(len(contents), generator.randint(1, 4))):
            content = contents[path]
            offset = generator.randrange(len(content.rstrip(b"\0")))
            match generator.randrange(5):
                case 0:
                    path.unlink()
                case 1:
                    path.write_bytes(content[:offset])
                case _:
                    path.write_bytes(content[:offset] + generator.randbytes(8) + content[offset + 8 :])
