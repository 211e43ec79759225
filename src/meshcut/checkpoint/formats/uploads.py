"""Exports a commit to a bucket. Safetensors are streamed, so they need no room on this machine's disk."""

import contextlib
import functools
import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from meshcut.checkpoint.drafts import private_folder
from meshcut.checkpoint.formats import huggingface
from meshcut.checkpoint.formats.export import RUN_FILES, Content, safetensors_content
from meshcut.checkpoint.formats.orbax import TREE_FILE, export_orbax
from meshcut.checkpoint.formats.selection import WINDOW_BYTES, Selection
from meshcut.checkpoint.shards.reader import Reader
from meshcut.checkpoint.storages.leases import Lease, Leases
from meshcut.checkpoint.storages.upload_progress import watch_uploads
from meshcut.cloud.bucket import READER_PATIENCE_S, Bucket, Bytes, Parts, Patience
from meshcut.cloud.client import Refusal, advice
from meshcut.cloud.paths import ObjectPath
from meshcut.errors import BadInput, MeshcutError
from meshcut.model_folder import ModelFolder

_CONFIG = 3
_LAST_FILES = {TREE_FILE: 2, "config.json": _CONFIG, "adapter_config.json": _CONFIG, "commit_success.txt": 4}


class Upload:
    """An export to a URL. The constructor refuses one that cannot be reached, or that is a part of any run."""

    def __init__(self, url: str) -> None:
        self._path, self._bucket = ObjectPath(url), Bucket(url)
        self._bucket.is_sending = watch_uploads()
        self._lease: Lease | None = None
        with self._bucket.first_contact():
            self._taken = self._bucket.walk() if self._path.name else self._bucket.names()
            for entry in (self._path, *self._path.parents):
                if entry.name in (*RUN_FILES, "leases", "events") and _is_run(entry.parent):
                    raise BadInput(f"{entry} belongs to the run in {entry.parent}. Export to another place.")

    def safetensors(self, selection: Selection) -> None:
        """Writes one object, which appears only once every byte is verified."""
        if self._taken or not self._path.name:
            raise BadInput(f"{self._path} is a folder. Name a file, such as {self._path}/weights.safetensors.")
        with self._writing(sum(leaf.itemsize * math.prod(leaf.shape) for leaf in selection.leaves)):
            self._put("", safetensors_content(selection))

    def huggingface(self, reader: Reader, folder: ModelFolder, dtype: str | None) -> None:
        """Writes a folder, which a bucket cannot do at once.

        An earlier export stays whole until all the new weights have been read and verified. Shards go up beside it,
        under names of their own. The files whose names are fixed, such as an adapter's, wait on this machine's disk.
        """
        if not self._path.name:
            raise BadInput(f"Cannot write a folder at {self._path}. Name a new one, or an earlier export.")
        with self._writing(max(8 * math.prod(leaf.shape) for leaf in reader.schema.leaves)), self._alone():
            self._taken = self._bucket.walk()
            files = dict(huggingface.folder_files(reader, folder, dtype, self._taken))
            if self._path.exists() and not huggingface.is_replaceable(self._path, folder):
                raise BadInput(f"Cannot write a folder at {self._path}. Name a new one, or an earlier export.")
            with private_folder(Path(tempfile.gettempdir()), "meshcut-export", 0o700) as scratch:
                fixed = {name: scratch / str(at) for at, name in enumerate(files) if not huggingface.is_shard(name)}
                for name, copy in fixed.items():
                    with open(copy, "wb") as file:
                        file.writelines(files[name]())
                self._put_shards({name: content for name, content in files.items() if name not in fixed})
                self._switch(fixed)
            for name in self._taken:
                if name not in files:
                    self._delete(name)

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        """Holds a lease beside the folder, if the store allows it. Two exports at once would mix their shards."""
        with contextlib.ExitStack() as stack:
            try:
                with contextlib.suppress(Refusal):
                    leases = Leases(Bucket(f"{self._bucket.url}.exporting", self._bucket.patience))
                    self._lease = stack.enter_context(leases.training(shared=False, is_revocable=True))
            except BadInput:
                raise BadInput(f"Another export is writing {self._path}. Wait for it, or name another place.") from None
            yield

    def _confirm_lease(self) -> None:
        """Comes just before each attempt to change the folder, since an outage may have cost this export its lease."""
        if self._lease and self._lease.is_revoked():
            raise MeshcutError(
                f"Another export took over {self._path} while this one could not reach the store. Run it again."
            )

    def _delete(self, name: str) -> None:
        def attempt() -> None:
            self._confirm_lease()
            Bucket(self._bucket.url, Patience(0)).delete(name)

        self._bucket.patience.outlast(attempt)

    def _put_shards(self, shards: Mapping[str, Content]) -> None:
        """Uploads files that no index lists yet. Those that a kill or an outage leaves go with the next export."""
        try:
            for name, content in shards.items():
                self._put(name, content)
        except MeshcutError:
            for name in shards:
                self._delete(name)
            raise

    def _holds(self, name: str, copy: Path) -> bool:
        is_description = name in self._taken and not name.endswith(".safetensors")
        return is_description and self._bucket.get(name)[0] == copy.read_bytes()

    def _switch(self, fixed: Mapping[str, Path]) -> None:
        """One changed file, such as the index, switches a folder at once. While several change, it has no config."""
        changed = {name: copy for name, copy in fixed.items() if not self._holds(name, copy)}
        if len(changed) > 1:
            configs = {name: copy for name, copy in fixed.items() if _LAST_FILES.get(Path(name).name) == _CONFIG}
            changed = {**changed, **configs}
            for name in configs.keys() & self._taken:
                self._delete(name)
        for name in sorted(changed, key=_turn):
            self._put(name, functools.partial(_content_of, changed[name]))

    def orbax(self, selection: Selection) -> None:
        """Has Orbax write to this machine's disk, and uploads that, with the files that mark it as whole last."""
        if self._taken or not self._path.name:
            raise BadInput(f"Cannot create the folder {self._path}. Name a new one.")
        with private_folder(Path(tempfile.gettempdir()), "meshcut-export", 0o700) as scratch:
            export_orbax(selection, tree := scratch / self._path.name)
            files = {path.relative_to(tree).as_posix(): path for path in tree.rglob("*") if path.is_file()}
            with self._writing(max(path.stat().st_size for path in files.values())):
                for name in sorted(files, key=_turn):
                    self._put(name, functools.partial(_content_of, files[name]))

    def _put(self, name: str, content: Content) -> None:
        pieces_taken = 0

        def counted() -> Iterator[Bytes]:
            nonlocal pieces_taken
            pieces_taken = 0
            for piece in content():
                pieces_taken += 1
                yield piece
            self._confirm_lease()

        self._bucket.patience.outlast(lambda: self._bucket.put(name, counted()), lambda: pieces_taken)

    @contextlib.contextmanager
    def _writing(self, largest_bytes: int) -> Iterator[None]:
        self._bucket.parts = Parts.of(largest_bytes)
        try:
            with self._bucket.patience.raised(READER_PATIENCE_S):
                yield
        except OSError as error:
            raise MeshcutError(f"Cannot write {self._path}: {error.strerror}. {advice(self._bucket.url)}") from None


def _is_run(folder: ObjectPath) -> bool:
    return (folder / "log/000000").is_dir()


def _turn(name: str) -> int:
    """Orders a folder's files, so that those by which a reader knows it come after those that they describe."""
    return _LAST_FILES.get(Path(name).name, name.endswith(".index.json") - name.endswith(".safetensors"))


def _content_of(path: Path) -> Iterable[bytes]:
    with open(path, "rb") as file:
        yield from iter(lambda: file.read(WINDOW_BYTES), b"")
