"""Exports a commit to a bucket. Safetensors are streamed, so they need no room on this machine's disk."""

import contextlib
import functools
import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from meshcut.commits.drafts import private_folder
from meshcut.commits.shards.reader import Reader
from meshcut.commits.storages.leases import Lease, Leases
from meshcut.commits.storages.upload_progress import watch_uploads
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.model_folder import ModelFolder
from meshcut.storage.cloud.bucket import READER_PATIENCE_S, Bucket, Bytes, Parts, Patience
from meshcut.storage.cloud.client import Refusal, advice
from meshcut.storage.cloud.paths import ObjectPath
from meshcut.weights import huggingface
from meshcut.weights.export import RUN_FILES, Content, safetensors_content
from meshcut.weights.orbax import TREE_FILE, export_orbax
from meshcut.weights.selection import WINDOW_BYTES, Selection

_UNFINISHED = ".unfinished"
"""An upload of an Orbax checkpoint lists its files here until all are there, so that the next may replace them."""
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
                may_be_runs = entry.name in (*RUN_FILES, "leases", "events") or entry.name.endswith(".msgpack")
                if may_be_runs and _is_run(entry.parent):
                    raise BadInput(f"{entry} belongs to the run in {entry.parent}. Export to another place.")

    def safetensors(self, selection: Selection) -> None:
        """Writes one object, which appears only once every byte is verified."""
        if self._taken or not self._path.name:
            raise BadInput(f"{self._path} is a folder. Name a file, such as {self._path}/weights.safetensors.")
        with self._writing(sum(leaf.itemsize * math.prod(leaf.shape) for leaf in selection.leaves)):
            self._put("", safetensors_content(selection))

    def huggingface(self, reader: Reader, folder: ModelFolder, dtype: str | None) -> None:
        """Writes a folder, which a bucket cannot do at once.

        A finished export is replaced only if one request does that, such as the one for an index. Shards go up beside
        it, under names of their own. Files whose names are fixed, such as an adapter's, wait on this machine's disk.
        """
        if not self._path.name:
            raise BadInput(f"Cannot write a folder at {self._path}. Name a new one, or an earlier export.")
        with self._writing(max(8 * math.prod(leaf.shape) for leaf in reader.schema.leaves)), self._alone():
            self._taken = self._bucket.walk()
            files = dict(huggingface.folder_files(reader, folder, dtype, self._taken))
            if self._path.exists() and not huggingface.is_replaceable(self._path, folder):
                raise BadInput(f"Cannot write a folder at {self._path}. Name a new one, or an earlier export.")
            with _scratch() as scratch:
                fixed = {name: scratch / str(at) for at, name in enumerate(files) if not huggingface.is_shard(name)}
                for name, copy in fixed.items():
                    with open(copy, "wb") as file:
                        file.writelines(files[name]())
                changed = {name: copy for name, copy in fixed.items() if not self._holds(name, copy)}
                if len(changed) > 1 and self._is_finished(folder):
                    self._require_one_switch(changed, files)
                self._put_shards({name: content for name, content in files.items() if name not in fixed})
                self._put_in_order(changed)
            for name in set(self._taken) - files.keys():
                self._delete(name)

    def _is_finished(self, folder: ModelFolder) -> bool:
        """Tells whether a reader could load anything here. It looks for a config, unless the folder has none."""
        if any(map(_is_top_config, folder.files)):
            return any(map(_is_top_config, self._taken))
        return not all(map(huggingface.is_shard, self._taken))

    def _require_one_switch(self, changed: Iterable[str], files: Mapping[str, Content]) -> None:
        """Refuses to replace an export if some moment would show a mixture. A frozen part suits either export."""
        replaced = [name for name in changed if name in self._taken]
        differing = [name for name in replaced if not huggingface.has_same_arrays(self._path, name, files)]
        added = [name for name in changed if name not in self._taken]
        if differing and len(names := differing + added) > 1:
            raise BadInput(
                f"{self._path} holds an export, and this one would change both {names[0]} and {names[1]}. A bucket "
                "cannot replace two files at once. Name a new folder, such as one with the step in its name."
            )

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

    def _put_in_order(self, files: Mapping[str, Path]) -> None:
        for name in sorted(files, key=lambda name: (_turn(name), "/" not in name, name)):
            self._put(name, functools.partial(_content_of, files[name]))

    def orbax(self, selection: Selection) -> None:
        """Has Orbax write to this machine's disk, and uploads that, with the files that mark it as whole last."""
        with self._writing(0):
            self._require_no_checkpoint()
        with _scratch() as scratch:
            export_orbax(selection, tree := scratch / self._path.name)
            files = {path.relative_to(tree).as_posix(): path for path in tree.rglob("*") if path.is_file()}
            with self._writing(max(path.stat().st_size for path in files.values())), self._alone():
                self._taken = self._bucket.walk()
                self._require_no_checkpoint()
                for name in set(self._taken) - {_UNFINISHED}:
                    self._delete(name)
                self._put(_UNFINISHED, lambda: ["\0".join(files).encode()])
                self._put_in_order(files)
                with contextlib.suppress(Refusal):
                    self._delete(_UNFINISHED)

    def _require_no_checkpoint(self) -> None:
        """Refuses a folder unless it is empty, or has only some of the files of an upload that never finished."""
        planned = self._bucket.get(_UNFINISHED)[0].decode().split("\0") if _UNFINISHED in self._taken else []
        if not self._path.name or not set(self._taken) < {_UNFINISHED, *planned}:
            raise BadInput(f"Cannot create the folder {self._path}. Name a new one.")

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


def _scratch() -> contextlib.AbstractContextManager[Path]:
    return private_folder(Path(tempfile.gettempdir()), "meshcut-export", 0o700)


def _is_top_config(name: str) -> bool:
    return _LAST_FILES.get(name) == _CONFIG


def _is_run(folder: ObjectPath) -> bool:
    return (folder / "log/000000").is_dir()


def _turn(name: str) -> int:
    """Orders a folder's files, so that those by which a reader knows it come after those that they describe."""
    return _LAST_FILES.get(Path(name).name, name.endswith(".index.json") - name.endswith(".safetensors"))


def _content_of(path: Path) -> Iterable[bytes]:
    with open(path, "rb") as file:
        yield from iter(lambda: file.read(WINDOW_BYTES), b"")
