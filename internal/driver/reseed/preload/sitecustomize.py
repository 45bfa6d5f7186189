"""Records the first call of os.urandom or os.getrandom, for the host to find in memory.

The result may be a pool, a seed or a prefix of identifiers, which all clones would share.
Every Python process of an instance loads this file, so it imports only modules that site has loaded.
That includes Python 2, so the types are in comments.
"""

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Callable, Optional

# These pass the bytes on to their caller.
FORWARDING_MODULES = {"random", "secrets", "uuid"}
# These derive no identifier of the app from the bytes: multiprocessing and its fork billiard authenticate
# the instance's own processes, and gunicorn seeds the random module, which a restore reseeds.
HARMLESS_MODULES = {"multiprocessing.process", "multiprocessing.connection", "billiard.process", "gunicorn.util"}

records = []


def add_record(text):
    # type: (str) -> None
    record = bytearray(("-cirrus-entropy:" + text + "\0").encode(errors="replace"))
    record[0] = 0xFF  # No string contains the complete marker.
    records.append(record)


class TrackedFunction:
    """Replaces a function of os. Like that built-in, and unlike a closure, it does not become a method in a class."""

    has_call = False

    def __init__(self, original):
        # type: (Callable[..., bytes]) -> None
        self.__wrapped__, self.__name__, self.__module__, self.__doc__ = original, original.__name__, "os", original.__doc__

    def __call__(self, *arguments, **options):
        # type: (*int, **int) -> bytes
        if not TrackedFunction.has_call:
            self.record_call(sys._getframe().f_back)
        return self.__wrapped__(*arguments, **options)

    def __reduce__(self):
        # type: () -> str
        return self.__name__

    def record_call(self, frame):
        # type: (Optional[FrameType]) -> None
        while frame and frame.f_globals.get("__name__") in FORWARDING_MODULES:
            frame = frame.f_back
        if not frame or frame.f_globals.get("__name__") not in HARMLESS_MODULES:
            add_record("call os.{} {}".format(self.__name__, frame.f_code.co_filename[-90:] if frame else ""))
            TrackedFunction.has_call = True


def track_functions():
    # type: () -> None
    for name in {"urandom", "getrandom"} & vars(os).keys():
        setattr(os, name, TrackedFunction(getattr(os, name)))
    if "random" in sys.modules:  # A .pth file has imported it.
        setattr(sys.modules["random"], "_urandom", os.urandom)
    add_record("tracked 0")


def import_shadowed_module():
    # type: () -> None
    """Imports the sitecustomize of the app or the distribution, if there is one."""
    own_directory, own_module = os.path.dirname(__file__), sys.modules.pop(__name__)
    sys.path[:] = [directory for directory in sys.path if directory != own_directory]
    try:
        __import__("sitecustomize")
    except ImportError as error:
        if str(error).replace("'", "") != "No module named sitecustomize":  # Python 2 has no error.name.
            raise
    finally:
        sys.modules.setdefault(__name__, own_module)


if sys.version_info[0] >= 3:  # An untracked process is not cloned.
    track_functions()
import_shadowed_module()
