"""Records the first call of a random function of os or ssl, for the host to find in memory.

The result may be a pool, a seed or a prefix of identifiers, which all clones would share.
Every Python process of an instance may load this file, so it imports only modules that site has loaded.
"""

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType, ModuleType
    from typing import Any, Callable, Optional

# These pass the bytes on to their caller.
FORWARDING_MODULES = {"random", "secrets", "uuid"}
# These derive no identifier of the app from the bytes: multiprocessing and its fork billiard authenticate
# the instance's own processes, and gunicorn seeds the random module, which a restore reseeds.
HARMLESS_MODULES = {"multiprocessing.process", "multiprocessing.connection", "billiard.process", "gunicorn.util"}

records = []


def add_record(text: str) -> None:
    record = bytearray(("-cirrus-entropy:" + text + "\0").encode(errors="replace"))
    record[0] = 0xFF  # No string contains the complete marker.
    records.append(record)


class TrackedFunction:
    """Replaces a built-in function. Like that, and unlike a closure, it does not become a method in a class."""

    has_call = False

    def __init__(self, module_name: str, original: "Callable[..., Any]") -> None:
        self.__wrapped__, self.__name__, self.__module__, self.__doc__ = original, original.__name__, module_name, original.__doc__

    def __call__(self, *arguments: int, **options: int) -> "Any":
        if not TrackedFunction.has_call:
            self.record_call(sys._getframe().f_back)
        return self.__wrapped__(*arguments, **options)

    def __reduce__(self) -> str:
        return self.__name__

    def record_call(self, frame: "Optional[FrameType]") -> None:
        while frame and frame.f_globals.get("__name__") in FORWARDING_MODULES:
            frame = frame.f_back
        if not frame or frame.f_globals.get("__name__") not in HARMLESS_MODULES:
            add_record("call {}.{} {}".format(self.__module__, self.__name__, frame.f_code.co_filename[-90:] if frame else ""))
            TrackedFunction.has_call = True


def track_functions(module: "ModuleType", *names: str) -> None:
    for name in names & vars(module).keys():
        if not isinstance(getattr(module, name), TrackedFunction):
            setattr(module, name, TrackedFunction(module.__name__, getattr(module, name)))


def track_ssl_functions(module: "ModuleType") -> None:
    track_functions(module, "RAND_bytes", "RAND_pseudo_bytes")


def assign_private_generator(module: "ModuleType") -> None:
    """The host counts any use of the random module's own generator, so a harmless module must use another."""
    random = sys.modules.get("random")
    if random and vars(module).get("random") is random:
        setattr(module, "random", random.Random())
    if random and vars(module).get("randint") is random.randint:
        setattr(module, "randint", random.Random().randint)


# asgiref names private attributes, gunicorn varies its workers' start times and request limits, and Hypercorn its request limits.
PATCH_BY_MODULE_NAME = {
    "_ssl": track_ssl_functions,
    "asgiref.local": assign_private_generator,
    "gunicorn.arbiter": assign_private_generator,
    "gunicorn.workers.base": assign_private_generator,
    "hypercorn.asyncio.run": assign_private_generator,
    "hypercorn.trio.run": assign_private_generator,
}


class PatchingLoader:
    """Loads a module with its original loader, and patches it before an importer copies its names."""

    def __init__(self, original: "Any", patch: "Callable[[ModuleType], None]") -> None:
        self.original, self.patch = original, patch

    def create_module(self, spec: object) -> "Any":
        return self.original.create_module(spec)

    def exec_module(self, module: "Any") -> None:
        module.__loader__ = module.__spec__.loader = self.original
        self.original.exec_module(module)
        self.patch(module)


class PatchingImportHook:
    """Patches a module only when the app imports it, so that an app without ssl starts without OpenSSL."""

    def find_spec(self, name: str, path: "Any" = None, target: object = None) -> "Any":
        # The caller holds the global import lock, so an import here could deadlock with another thread's.
        if name not in PATCH_BY_MODULE_NAME:
            return None
        for finder in sys.meta_path:
            spec = finder.find_spec(name, path) if getattr(finder, "__name__", "") in ("BuiltinImporter", "PathFinder") else None
            if spec:
                setattr(spec, "loader", PatchingLoader(spec.loader, PATCH_BY_MODULE_NAME[name]))
                return spec
        return None

    def invalidate_caches(self) -> None:
        """Some libraries call this on every finder."""


def install_tracker() -> None:
    track_functions(os, "urandom", "getrandom")
    # A .pth file may have imported these.
    if "random" in sys.modules:
        setattr(sys.modules["random"], "_urandom", os.urandom)
    for name in {"_ssl", "ssl"} & sys.modules.keys():
        track_ssl_functions(sys.modules[name])
    sys.meta_path.insert(0, PatchingImportHook())
    add_record("tracked 0")


if os.environ.get("CIRRUS_PYTHON_PRELOAD") != "false":
    install_tracker()
