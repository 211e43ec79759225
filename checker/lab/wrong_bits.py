"""Orders real workers to compute wrongly. It needs no root, so the tests and benchmarks use it too."""

import json
import os
from pathlib import Path


class WrongBits:
    """A folder of orders, which the workers of any command that has `environment` obey."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(exist_ok=True)

    def environment(self, python_path: str | None = None) -> dict[str, str]:
        """Returns the variables to add, given what PYTHONPATH would otherwise be."""
        paths = filter(None, [str(Path(__file__).with_name("faulty_site")), python_path])
        return {"PYTHONPATH": os.pathsep.join(paths), "CHECKER_WRONG_BITS": str(self._folder)}

    def order(self, pid: int, where: str, seed: int = 0, chance: float = 1, once: bool = True, nan: bool = False):
        """Spoils each of a worker's next runs of a step with this chance, or only the first that the chance hits.

        `where` is the "state" or the "batch" that the run reads, or the new state that is its "result". One bit of a
        random leaf there is flipped, or with `nan` a whole block of floats is overwritten. "rounding" instead leaves
        the processor rounding upwards for good.
        """
        draft = self._folder / f"{pid}.draft"
        draft.write_text(json.dumps({"where": where, "seed": seed, "chance": chance, "once": once, "nan": nan}))
        draft.rename(draft.with_suffix(".order"))

    def done(self, pid: int) -> list[float]:
        """Returns the times at which a worker has obeyed."""
        path = self._folder / f"{pid}.done"
        return [float(line) for line in path.read_text().split()] if path.exists() else []
