"""Random choice that covers every option."""

import random
from typing import Generic, TypeVar

Option = TypeVar("Option")


class ShuffledCycle(Generic[Option]):
    """Returns each option once, in random order, before it repeats any."""

    def __init__(self, generator: random.Random, options: list[Option]) -> None:
        self._generator = generator
        self._options = options
        self._remaining: list[Option] = []

    def draw_option(self) -> Option:
        if not self._remaining:
            self._remaining = self._generator.sample(self._options, len(self._options))
        return self._remaining.pop()
