"""Reads and writes the files that clients back up and restore."""
import hashlib
import os

HIDDEN = (".lockvault-restore", ".lockvault-replaced")  # a restore's own working folders


def digest(data: bytes) -> str:
    return hashlib.sha1(data).hexdigest()[:12]


def read(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def write(path: str, data: bytes | str) -> None:
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as file:
        file.write(data.encode() if isinstance(data, str) else data)


def contents(top: str) -> dict[str, str]:
    """Each file's digest, by its path below top."""
    found = {}
    for folder, folders, names in os.walk(top):
        folders[:] = [name for name in folders if not name.startswith(HIDDEN)]
        for name in names:
            if not name.startswith(HIDDEN):
                path = f"{folder}/{name}"
                found[path[len(top) + 1 :]] = digest(read(path))
    return found
