"""Each generator starts waits, timers or children, and then yields the reports that "/check" returns.
The argument names the generator."""
import ctypes
import errno
import os
import resource
import select
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from checks import call_kernel, libc, serve_checks, start_child

HOUR, CHILD_CPU_SECONDS = 3600, 0.1
NANOSLEEP, CLOCK_NANOSLEEP, POLL, SELECT, PSELECT, PPOLL, FUTEX = 35, 230, 7, 23, 270, 271, 202
EPOLL_WAIT, SIGTIMEDWAIT, RECVFROM, RESTART_SYSCALL = 232, 128, 45, 219
Duration = ctypes.c_long * 2


class Wait(threading.Thread):
    def __init__(self, number: int, *arguments: object) -> None:
        super().__init__()
        self.number, self.arguments, self.result = number, arguments, "blocked"
        self.start()
        self.get_result()

    def run(self) -> None:
        rounding_upward, math = 0x800, ctypes.CDLL("libm.so.6")
        math.fesetround(rounding_upward)
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2]) | {signal.SIGUSR2}
        result = call_kernel(self.number, *self.arguments)
        while self.number == FUTEX and result == 0:  # a spurious wake-up
            result = call_kernel(self.number, *self.arguments)
        is_intact = (math.fegetround(), signal.pthread_sigmask(signal.SIG_BLOCK, [])) == (rounding_upward, mask)
        self.result = errno.errorcode.get(-result, str(result)) if is_intact else "changed thread state"

    def is_blocked(self) -> bool:
        task = Path(f"/proc/self/task/{self.native_id}")
        try:
            call, status, later_call = ((task / name).read_text() for name in ("syscall", "status", "syscall"))
        except OSError:
            return False
        if call != later_call or "State:\tS" not in status:  # It runs, or waits for a page.
            return False
        fields = call.split()
        if fields[0] == str(FUTEX):  # It may be that of the interpreter's lock.
            return self.number == FUTEX and fields[1] == hex(ctypes.addressof(futex_word))
        return fields[0] in map(str, (self.number, RESTART_SYSCALL, SIGTIMEDWAIT))

    def get_result(self) -> str:
        while self.is_alive() and not self.is_blocked():
            time.sleep(0.001)
        return self.result


def start_timed_waits(seconds: int) -> dict[str, Wait]:
    shared, remainder = Duration(seconds), Duration()
    return {
        "nanosleep": Wait(NANOSLEEP, Duration(seconds), remainder),
        "nanosleep in place": Wait(NANOSLEEP, shared, shared),
        "clock_nanosleep": Wait(CLOCK_NANOSLEEP, time.CLOCK_BOOTTIME, 0, Duration(seconds), Duration()),
        "clock_nanosleep without remainder": Wait(CLOCK_NANOSLEEP, time.CLOCK_REALTIME, 0, Duration(seconds), 0),
        "poll without descriptors": Wait(POLL, 0, 0, seconds * 1000),
        "select": Wait(SELECT, 0, 0, 0, 0, Duration(seconds)),
        "pselect6": Wait(PSELECT, 0, 0, 0, 0, Duration(seconds), 0),
        "ppoll": Wait(PPOLL, create_poll_entry(), 1, Duration(seconds), 0, 0),
    }


def create_poll_entry() -> ctypes.Array[ctypes.c_char]:
    return ctypes.create_string_buffer(struct.pack("ihh", idle_socket.fileno(), 1, 0))


def format_results(waits: dict[str, Wait]) -> str:
    return "\n".join(f"{name}: {wait.get_result()}" for name, wait in waits.items())


def report_repeatedly(start_waits: Callable[[], dict[str, Wait]]) -> Iterator[str]:
    waits = start_waits()
    yield ""
    while True:
        yield format_results(waits)


def report_all_waits() -> Iterator[str]:
    idle_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, bytes(Duration(12 * HOUR)))
    return report_repeatedly(lambda: start_timed_waits(12 * HOUR) | {
        "futex": Wait(FUTEX, futex_word, 128, 7, Duration(12 * HOUR)),
        "futex with a deadline": Wait(FUTEX, futex_word, 137, 7, Duration(int(time.monotonic()) + 12 * HOUR), 0, -1),
        "poll without timeout": Wait(POLL, create_poll_entry(), 1, -1),
        "epoll_wait": Wait(EPOLL_WAIT, libc.epoll_create1(0), Duration(), 1, 12 * HOUR * 1000),
        "sigtimedwait": Wait(SIGTIMEDWAIT, ctypes.byref(ctypes.c_long(0)), 0, Duration(12 * HOUR), 8),
        "recvfrom": Wait(RECVFROM, idle_socket.fileno(), Duration(), 1, 0, 0, 0),
    })


def report_timed_waits() -> Iterator[str]:
    return report_repeatedly(lambda: start_timed_waits(12 * HOUR) | {
        "nanosleep without remainder": Wait(NANOSLEEP, Duration(12 * HOUR), 0),
    })


def report_poll() -> Iterator[str]:
    return report_repeatedly(lambda: {"poll": Wait(POLL, create_poll_entry(), 1, 12 * HOUR * 1000)})


def report_signaled_sleeps() -> Iterator[str]:
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    remainder = Duration()
    waits = {name: Wait(NANOSLEEP, Duration(12 * HOUR), remainder if name == "SIGUSR1" else Duration())
             for name in ("SIGHUP", "SIGWINCH", "SIGUSR2", "SIGUSR1")}
    child_id = os.fork()
    if child_id == 0:
        os._exit(call_kernel(NANOSLEEP, Duration(12 * HOUR), 0))
    while not Path(f"/proc/{child_id}/syscall").read_text().startswith(f"{NANOSLEEP} "):
        time.sleep(0.001)
    yield ""
    format_results(waits)
    remainder[0] = 0
    for name, wait in waits.items():
        if wait.is_alive():
            signal.pthread_kill(wait.ident or 0, signal.Signals[name])
    waits["SIGUSR1"].join()
    os.kill(child_id, signal.SIGTERM)
    yield f"{format_results(waits)}\nremaining hours: {round(remainder[0] / HOUR)}\nchild: {os.waitpid(child_id, 0)[1]}"


def report_expirations() -> Iterator[str]:
    """Arms hourly timers that have expired three times. The last one shares its signal with another source."""
    timer_create, timer_settime, timer_gettime, timer_getoverrun, notify_thread = 222, 223, 224, 225, 4
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM, signal.SIGRTMIN, signal.SIGRTMAX])
    setting = (ctypes.c_long * 4)(HOUR, 0, int(time.time() - 2.5 * HOUR), 0)
    descriptor, timer_id = libc.timerfd_create(time.CLOCK_REALTIME, 0), ctypes.c_int()
    libc.timerfd_settime(descriptor, 1, setting, None)
    signal.raise_signal(signal.SIGRTMAX)
    timers = [(signal.SIGALRM, 0), (signal.SIGRTMIN, notify_thread), (signal.SIGRTMIN, 0), (signal.SIGRTMAX, 0)]
    for number, notification in timers:
        event = struct.pack("qiii44x", 0, number, notification, os.getpid())
        call_kernel(timer_create, time.CLOCK_REALTIME, event, ctypes.byref(timer_id))
        call_kernel(timer_settime, timer_id.value, 1, setting, 0)
    yield ""
    lines = [f"timerfd: {struct.unpack('Q', os.read(descriptor, 8))[0]}"]
    for number, _ in timers[:3]:
        info = signal.sigwaitinfo([number])
        lines.append(f"timer {info.si_pid}: {1 + call_kernel(timer_getoverrun, info.si_pid)}")
    call_kernel(timer_gettime, 0, setting)
    lines.append(f"minutes until the next: {round(setting[2] / 600) * 10}")
    lines.append(f"further signal: {signal.sigtimedwait([signal.SIGALRM, signal.SIGRTMIN], 0)}")
    lines.append(f"shared signal's codes: {[signal.sigwaitinfo([signal.SIGRTMAX]).si_code for _ in range(2)]}")
    yield "\n".join(sorted(lines))


def report_lost_expirations() -> Iterator[str]:
    period = 2
    start = int(time.monotonic()) - 2 * period
    descriptor = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
    libc.timerfd_settime(descriptor, 1, (ctypes.c_long * 4)(period, 0, start, 0), None)
    yield ""
    count, setting = 0, (ctypes.c_long * 4)()
    while not count or select.select([descriptor], [], [], 0)[0]:
        count += struct.unpack("Q", os.read(descriptor, 8))[0]
        libc.timerfd_gettime(descriptor, setting)
        next_expiry = time.monotonic() + setting[2] + setting[3] / 1e9
    yield f"lost: {round((next_expiry - start) / period) - count}"


def start_child_with_cpu_time() -> int:
    """Returns when the child has used CHILD_CPU_SECONDS, and a margin for the rounding to ticks."""
    reader, writer = os.pipe()

    def use_cpu() -> None:
        while time.process_time() < CHILD_CPU_SECONDS + 0.03:
            pass
        os.write(writer, b"x")
        signal.pause()

    child_id = start_child(use_cpu)
    os.read(reader, 1)
    return child_id


def kill_child(child_id: int) -> None:
    os.kill(child_id, signal.SIGKILL)
    os.waitid(os.P_PID, child_id, os.WEXITED | os.WNOWAIT)


def report_children_cpu_time() -> Iterator[str]:
    """The first report reaps a child and kills another, and the second one reaps the rest."""
    def describe_reaped(count: int) -> str:
        totals = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), sum(os.times()[2:4])
        return f"{count} reaped: {[total >= count * CHILD_CPU_SECONDS if count else total for total in totals]}"

    def describe_clock(child_id: int) -> str:
        return f"clock: {CHILD_CPU_SECONDS <= time.clock_gettime(~child_id << 3 | 2) < 5}"

    children = [start_child_with_cpu_time() for _ in range(4)]
    kill_child(children[0])
    yield ""
    lines = [describe_reaped(0), describe_clock(children[3])]
    kill_child(children[1])
    kill_child(children[2])
    os.waitpid(children[1], 0)
    yield "\n".join([*lines, describe_reaped(1)])
    lines = [describe_reaped(1), describe_clock(children[3])]
    kill_child(children[3])
    for index in 0, 2, 3:
        os.waitpid(children[index], 0)
    yield "\n".join([*lines, describe_reaped(4)])


def report_usage_of_wait4() -> Iterator[str]:
    child_id = start_child_with_cpu_time()
    yield ""
    kill_child(child_id)
    yield f"wait4: {sum(os.wait4(child_id, 0)[2][:2]) >= CHILD_CPU_SECONDS}"


futex_word = (ctypes.c_int * 1)(7)
idle_socket, idle_peer = socket.socketpair()
reports = globals()[sys.argv[1]]()
next(reports)
serve_checks(lambda: next(reports))
