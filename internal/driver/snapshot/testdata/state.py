"""Each generator creates kernel state, yields for the checkpoint, and then
asserts that the state survived. The argument names the generator."""
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from checks import call_kernel, libc, serve_checks, start_child, wait_for_exit


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno


def check_process_tree():
    reader, writer = os.pipe()
    ready_reader, ready_writer = os.pipe()

    def run_daemon():
        os.setsid()
        os.write(ready_writer, b"%d" % start_child(lambda: len(os.read(reader, 1))))
        return len(os.read(reader, 1))

    def describe(pid):
        return Path(f"/proc/{pid}/stat").read_text().split()[3:6]  # parent, group, session

    daemon = start_child(run_daemon)
    grandchild = int(os.read(ready_reader, 16))
    wait_for_exit(start_child(lambda: os.write(ready_writer, b"%d" % start_child(signal.pause))))
    orphan = int(os.read(ready_reader, 16))
    leader, member = start_child(signal.pause), start_child(signal.pause)
    os.setpgid(leader, leader)
    os.setpgid(member, leader)
    exited, killed = start_child(lambda: 7), start_child(lambda: os.kill(os.getpid(), signal.SIGTERM))
    for zombie in exited, killed:
        os.waitid(os.P_PID, zombie, os.WEXITED | os.WNOWAIT)
    reaped = start_child(lambda: 0)
    pidfd, reaped_pidfd = os.pidfd_open(daemon), os.pidfd_open(reaped)
    wait_for_exit(reaped)
    expected = {pid: describe(pid) for pid in (os.getpid(), daemon, grandchild, orphan, leader, member)}
    yield
    assert expected == {pid: describe(pid) for pid in expected}
    assert (wait_for_exit(exited), wait_for_exit(killed)) == (7, -signal.SIGTERM)
    assert get_errno(signal.pidfd_send_signal, reaped_pidfd, 0) == errno.ESRCH
    assert start_child(lambda: 0) > killed
    os.write(writer, b"xx")
    assert os.waitid(os.P_PIDFD, pidfd, os.WEXITED).si_status == 1


def check_shared_memory():
    anonymous = mmap.mmap(-1, 1 << 20)
    with open("/dev/shm/named", "w+b") as file:
        file.truncate(8192)
        named = mmap.mmap(file.fileno(), 8192)
    memfd = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
    os.ftruncate(memfd, 8192)
    fcntl.fcntl(memfd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
    regions = [anonymous, named, mmap.mmap(memfd, 8192)]
    for region in regions:
        region[5000:5004] = b"boot"
    reader, writer = os.pipe()

    def copy_values():
        os.read(reader, 1)
        for region in regions:
            region[0:4] = region[5000:5004]

    child = start_child(copy_values)
    yield
    assert all(region[0:4] == bytes(4) for region in regions)
    os.write(writer, b"x")
    assert wait_for_exit(child) == 0
    assert all(region[0:4] == b"boot" for region in regions)
    assert Path("/dev/shm/named").read_bytes()[:4] == os.pread(memfd, 4, 0) == b"boot"
    assert get_errno(os.ftruncate, memfd, 1 << 20) == errno.EPERM


def check_files():
    os.makedirs("/tmp/a/b")
    name = b"/tmp/a/b/line\nbreak \xff (deleted)"
    written = os.open(name, os.O_RDWR | os.O_CREAT, 0o640)
    os.write(written, b"0123456789")
    os.pwrite(written, b"end", 1 << 30)
    os.lseek(written, 2, os.SEEK_SET)
    duplicate = os.dup2(written, 900)
    private = mmap.mmap(written, 8192, flags=mmap.MAP_PRIVATE)
    private[4096:4099] = b"own"
    os.link(name, "/tmp/link")
    os.symlink("/etc/hostname", "/tmp/symlink")
    os.utime(name, (1, 1000))
    os.chmod("/tmp/a", 0o500)
    deleted = os.open("/tmp/deleted", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    deleted_reader = os.open("/tmp/deleted", os.O_RDONLY)
    os.write(deleted, b"before")
    os.unlink("/tmp/deleted")
    fcntl.flock(written, fcntl.LOCK_EX)
    fcntl.lockf(written, fcntl.LOCK_EX, 5, 1)
    os.chdir("/tmp/a/b")
    yield
    assert os.read(written, 2) + os.read(duplicate, 2) == b"2345"
    assert (os.get_inheritable(written), os.get_inheritable(duplicate)) == (False, True)
    assert os.pread(written, 9, 1 << 30) == b"end" and os.pread(written, 3, 4096) == bytes(3)
    assert private[:3] + private[4096:4099] == b"012own"
    status = os.stat(name)
    assert (status.st_mode & 0o777, status.st_mtime, status.st_nlink) == (0o640, 1000, 2)
    assert (os.readlink("/tmp/symlink"), os.getcwd()) == ("/etc/hostname", "/tmp/a/b")
    os.write(deleted, b" after")
    assert os.read(deleted_reader, 99) == b"before after" and not os.path.exists("/tmp/deleted")
    for lock in fcntl.flock, fcntl.lockf:
        child = start_child(lambda: get_errno(lock, os.open(name, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
        assert wait_for_exit(child) == errno.EAGAIN


def check_pipes_and_events():
    reader, writer = os.pipe2(os.O_NONBLOCK)
    os.write(writer, b"queued")
    os.close(writer)
    os.mkfifo("/tmp/fifo")
    fifo = os.open("/tmp/fifo", os.O_RDONLY | os.O_NONBLOCK)
    Path("/tmp/fifo").write_bytes(b"named")
    os.set_blocking(fifo, True)
    event = os.eventfd(3)  # type: ignore[attr-defined]  # absent from the stubs of mypy 1.0
    poller = select.epoll()
    poller.register(event, select.EPOLLIN)
    moved = os.dup2(event, 77)
    os.close(event)
    yield
    assert (os.read(reader, 99), os.read(reader, 99), os.get_blocking(reader)) == (b"queued", b"", False)
    assert os.read(fifo, 99) == b"named"
    assert poller.poll(0) == [(event, select.EPOLLIN)]
    assert os.read(moved, 8) == struct.pack("Q", 3)


def check_unix_sockets():
    pairs = [socket.socketpair(type=kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_SEQPACKET)]
    for first, _ in pairs:
        for message in b"one", b"", b"three":
            first.send(message)
    half_closed, peer = socket.socketpair()
    half_closed.send(b"last")
    half_closed.shutdown(socket.SHUT_WR)
    orphaned, closed = socket.socketpair()
    closed.send(b"bye")
    closed.close()
    listener = socket.create_server("/tmp/socket", family=socket.AF_UNIX)
    yield
    for first, second in pairs:
        assert [second.recv(99) for _ in range(3)] == [b"one", b"", b"three"]
        second.send(b"back")
        assert first.recv(99) == b"back"
    peer.send(b"reply")
    assert (peer.recv(99), peer.recv(99), half_closed.recv(99)) == (b"last", b"", b"reply")
    assert (orphaned.recv(99), orphaned.recv(99), get_errno(orphaned.send, b"x")) == (b"bye", b"", errno.EPIPE)
    socket.socket(socket.AF_UNIX).connect("/tmp/socket")
    listener.accept()


def check_internet_sockets():
    options = [
        (socket.SOL_SOCKET, socket.SO_RCVBUF, 20000), (socket.SOL_SOCKET, socket.SO_SNDBUF, 30000),
        (socket.SOL_SOCKET, socket.SO_RCVLOWAT, 3), (socket.SOL_TCP, socket.TCP_KEEPIDLE, 11),
        (socket.SOL_TCP, socket.TCP_KEEPINTVL, 12), (socket.SOL_TCP, socket.TCP_KEEPCNT, 13), (socket.SOL_IP, socket.IP_TTL, 14),
    ]

    def describe_listener():
        backlog = listener.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 32)[28:]
        return backlog, [listener.getsockopt(level, name) for level, name, _ in options]

    listener = socket.create_server(("127.0.0.1", 0), backlog=7)
    for option in options:
        listener.setsockopt(*option)
    expected = describe_listener()
    receiver, sender = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind(("127.0.0.1", 0))
    sender.connect(receiver.getsockname())
    yield
    assert describe_listener() == expected
    socket.create_connection(listener.getsockname())
    sender.send(b"datagram")
    assert receiver.recv(99) == b"datagram"


def check_client_connection():
    with socket.create_server(("127.0.0.2", 8080)) as listener, socket.create_connection(listener.getsockname()):
        connection, _ = listener.accept()
    yield
    assert select.select([connection], [], [], 0)[0]
    assert (get_errno(connection.recv, 1), get_errno(connection.send, b"x")) == (errno.ECONNRESET, errno.EPIPE)


def check_file_metadata():
    def describe_files():
        return [(status.st_mode, status.st_atime, status.st_mtime) for status in map(os.lstat, paths)]

    paths = [f"/tmp/directory/{name}" for name in ("file", "link", "bound", "stale", "")]
    os.mkdir(paths[4])
    Path(paths[0]).write_text("content")
    os.symlink("file", paths[1])
    _listener = socket.create_server(paths[2], family=socket.AF_UNIX)
    os.chmod(paths[2], 0o600)
    socket.create_server(paths[3], family=socket.AF_UNIX).close()
    os.chmod(paths[4], 0o1500)
    for index, path in enumerate(paths):
        os.utime(path, (1000 + index, 2000 + index), follow_symlinks=False)
    expected = describe_files()
    yield
    assert describe_files() == expected


def check_guard_pages():
    # MADV_DONTDUMP divides the region into two areas, which the checkpoint merges.
    region = call_kernel(9, 0, 4 * 4096, 3, 0x22, -1, 0)  # mmap
    call_kernel(28, region + 2 * 4096, 2 * 4096, mmap.MADV_DONTDUMP)
    call_kernel(28, region + 3 * 4096, 4096, 102)  # MADV_GUARD_INSTALL, where the kernel has it
    expected = call_kernel(318, region + 3 * 4096, 1, 0)  # getrandom
    yield
    assert call_kernel(318, region + 3 * 4096, 1, 0) == expected


def check_cpu_time():
    def use_cpu():
        while time.thread_time() < 0.1:
            pass

    def read_cpu_times():
        clocks = [time.process_time(), time.thread_time(), time.clock_gettime(time.pthread_getcpuclockid(worker.ident or 0))]
        usages = [resource.getrusage(who)[:2] for who in (resource.RUSAGE_SELF, resource.RUSAGE_THREAD, resource.RUSAGE_CHILDREN)]
        return [*clocks, *os.times()[:4], *(value for usage in usages for value in usage)]

    def run_worker():
        use_cpu()
        has_finished.set()
        signal.pause()

    has_finished, worker = threading.Event(), threading.Thread(target=run_worker)
    wait_for_exit(start_child(use_cpu))
    use_cpu()
    worker.start()
    has_finished.wait()
    before = read_cpu_times()
    yield
    after = read_cpu_times()
    assert all(first <= second < first + 5 for first, second in zip(before, after)), (before, after)
    assert wait_for_exit(start_child(lambda: int(time.process_time() >= before[0]))) == 0


def check_signals():
    received = []
    signal.signal(signal.SIGUSR1, lambda number, _: received.append(number))
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2, signal.SIGRTMIN])
    signal.raise_signal(signal.SIGUSR1)
    for number in signal.SIGUSR2, signal.SIGRTMIN, signal.SIGRTMIN:
        os.kill(os.getpid(), number)
    signalfd = libc.signalfd(-1, struct.pack("Q120x", 1 << (signal.SIGUSR2 - 1)), 0)
    yield
    assert os.read(signalfd, 128)[0] == signal.SIGUSR2
    queued = [signal.sigtimedwait([signal.SIGRTMIN], 0) for _ in range(3)]
    assert [info and info.si_pid for info in queued] == [os.getpid(), os.getpid(), None]
    assert received == []
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
    assert received == [signal.SIGUSR1]


def check_timers():
    timer_create, timer_settime, timer_gettime, timer_delete = 222, 223, 224, 226
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    signal.setitimer(signal.ITIMER_PROF, 1000, 5)
    periodic = struct.pack("4q", 0, 5_000_000, 0, 1)
    timer = ctypes.c_int()
    for _ in range(3):
        call_kernel(timer_create, time.CLOCK_MONOTONIC, struct.pack("qi52x", 0, signal.SIGUSR1), ctypes.byref(timer))
    call_kernel(timer_delete, 1)
    call_kernel(timer_settime, timer.value, 0, periodic, 0)
    ticking, expired = libc.timerfd_create(time.CLOCK_MONOTONIC, 0), libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
    libc.timerfd_settime(ticking, 0, periodic, None)
    libc.timerfd_settime(expired, 0, struct.pack("4q", 0, 0, 0, 1), None)
    select.select([expired], [], [])
    yield
    remaining, interval = signal.getitimer(signal.ITIMER_PROF)
    assert 800 < remaining < 1001 and interval == 5
    assert os.read(expired, 8) == struct.pack("q", 1)
    for _ in range(3):
        assert signal.sigtimedwait([signal.SIGUSR1], 30)
        assert os.read(ticking, 8)
    setting = ctypes.create_string_buffer(32)
    assert [call_kernel(timer_gettime, index, setting) for index in range(3)] == [0, -errno.EINVAL, 0]


def check_threads_and_attributes():
    round_upward = 0x800
    resume = threading.Event()
    results: list[bool] = []

    def describe():
        files = [Path("/proc/thread-self", name).read_bytes() for name in ("comm", "cmdline", "environ", "limits")]
        return files, threading.get_native_id(), libc_math.fegetround(), os.readlink("/proc/self/exe")

    def run_thread():
        libc_math.fesetround(round_upward)
        Path("/proc/thread-self/comm").write_text("worker) 1")
        expected = describe()
        started.release()
        resume.wait()
        results.append(expected == describe() and "CapPrm:\t0000000000000000" in Path("/proc/thread-self/status").read_text())

    libc_math, started = ctypes.CDLL("libm.so.6"), threading.Semaphore(0)
    os.umask(0o027)
    resource.setrlimit(resource.RLIMIT_NOFILE, (40, 50))
    threads = [threading.Thread(target=run_thread) for _ in range(20)]
    for thread in threads:
        thread.start()
        started.acquire()
    wiped = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE)
    wiped.madvise(18)  # MADV_WIPEONFORK
    wiped[:4] = b"seed"
    guarded = call_kernel(9, 0, 3 * 4096, 3, 0x22, -1, 0)  # mmap
    ctypes.memset(guarded, 1, 3 * 4096)
    call_kernel(28, guarded + 4096, 4096, 102)  # MADV_GUARD_INSTALL, where the kernel has it
    guarded_write_result = call_kernel(318, guarded + 4096, 1, 0)  # getrandom
    yield
    assert sorted(map(int, os.listdir("/proc/self/fd"))) == list(range(6))  # with listener, connection and directory
    assert "CapPrm:\t0000000000000000" in Path("/proc/1/status").read_text()
    assert call_kernel(318, guarded + 4096, 1, 0) == guarded_write_result
    resume.set()
    for thread in threads:
        thread.join()
    assert results == [True] * len(threads)
    assert (os.umask(0), wiped[:4]) == (0o027, bytes(4))


def check_expiry():
    """Expects to be restored after a sleep of between one and ten hours."""
    timer_create, timer_settime, hour = 222, 223, 3600
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    timer = ctypes.c_int()
    call_kernel(timer_create, time.CLOCK_BOOTTIME, struct.pack("qi52x", 0, signal.SIGUSR1), ctypes.byref(timer))
    call_kernel(timer_settime, timer.value, 0, struct.pack("4q", 0, 0, hour, 0), 0)
    timerfds = {timeout: libc.timerfd_create(time.CLOCK_MONOTONIC, 0) for timeout in (hour, 10 * hour)}
    waits: list[Callable[[int], object]] = [
        time.sleep, threading.Event().wait, select.epoll().poll,
        lambda timeout: select.select([], [], [], timeout), lambda timeout: select.poll().poll(timeout * 1000),
    ]
    threads = {timeout: [threading.Thread(target=wait, args=[timeout]) for wait in waits] for timeout in timerfds}
    for timeout, timerfd in timerfds.items():
        libc.timerfd_settime(timerfd, 0, struct.pack("4q", 0, 0, timeout, 0), None)
        for thread in threads[timeout]:
            thread.start()
    yield
    assert signal.sigtimedwait([signal.SIGUSR1], 30)
    assert select.select(timerfds.values(), [], [], 30)[0] == [timerfds[hour]]
    for expired, pending in zip(*threads.values()):
        expired.join(10)
        assert (expired.is_alive(), pending.is_alive()) == (False, True)


def report_clocks():
    yield
    yield f"{time.monotonic_ns()} {time.time_ns()}"


def report_patched_memory():
    region = call_kernel(9, 0x10000000, 4096, 3, 0x32, -1, 0)  # mmap at a fixed address
    yield
    yield ctypes.string_at(region, 20).hex()


def report_discard_time():
    page_count = 1000
    region = mmap.mmap(-1, page_count * 4096, flags=mmap.MAP_PRIVATE)
    region.write(b"x" * len(region))
    yield
    start = time.monotonic_ns()
    for index in range(page_count):
        region.madvise(mmap.MADV_DONTNEED, index * 4096, 4096)
    yield str((time.monotonic_ns() - start) / page_count)


def report_cpu_clock_time():
    call_count = 1000
    yield
    start = time.monotonic_ns()
    for _ in range(call_count):
        time.process_time()
    yield str((time.monotonic_ns() - start) / call_count)


def create_inotify_watch():
    libc.inotify_add_watch(libc.inotify_init(), b"/tmp", 2)
    yield


def create_tcp_connection():
    listener = socket.create_server(("127.0.0.1", 9000))
    _ends = socket.create_connection(listener.getsockname()), listener.accept()
    yield


def create_unaccepted_connection():
    listener = socket.create_server(("127.0.0.1", 9000))
    socket.create_connection(listener.getsockname()).close()
    yield


def create_unix_connection():
    listener, client = socket.create_server("/tmp/socket", family=socket.AF_UNIX), socket.socket(socket.AF_UNIX)
    client.connect("/tmp/socket")
    _connection = listener.accept()
    yield


def create_renamed_socket():
    _listener = socket.create_server("/tmp/socket", family=socket.AF_UNIX)
    os.rename("/tmp/socket", "/tmp/renamed")
    yield


def create_unread_datagram():
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind(("127.0.0.1", 0))
    receiver.sendto(b"datagram", receiver.getsockname())
    yield


def create_multicast_membership():
    member = socket.socket(type=socket.SOCK_DGRAM)
    member.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.2.3") + socket.inet_aton("127.0.0.1"))
    yield


def create_socket_filter():
    filtered, accept_all = socket.socket(type=socket.SOCK_DGRAM), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 65535))
    filtered.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(accept_all)))  # SO_ATTACH_FILTER
    yield


def create_alarm():
    signal.alarm(1000)
    yield


def poll_cpu_time():
    def poll():
        while True:
            time.thread_time()

    start_child(poll)
    yield


def create_future_lock():
    assert libc.mlockall(2) == 0  # MCL_FUTURE
    yield


def create_locked_memory():
    assert call_kernel(149, call_kernel(9, 0, 4096, 3, 0x22, -1, 0), 4096) == 0  # mlock, mmap
    yield


def create_scheduling_policy():
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    yield


def create_cpu_affinity():
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cpus)])
    yield
    yield len(cpus) == 1 and "unavailable"


def create_extended_attribute():
    Path("/tmp/file").touch()
    error_number = get_errno(os.setxattr, "/tmp/file", "user.key", b"value")
    yield
    yield error_number and "unavailable"


def create_landlock_ruleset():
    libc.prctl(38, 1, 0, 0, 0)  # PR_SET_NO_NEW_PRIVS
    ruleset = call_kernel(444, struct.pack("Q", 1), 8, 0)  # landlock_create_ruleset
    result = call_kernel(446, ruleset, 0)  # landlock_restrict_self
    libc.close(ruleset)
    yield
    yield result and "unavailable"


def create_netlink_socket():
    _socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    yield


def create_system_v_memory():
    libc.shmat(libc.shmget(0, 4096, 0o1600), None, 0)
    yield


def create_descriptor_in_transit():
    pair = socket.socketpair()
    socket.send_fds(pair[0], [b"x"], [0])
    yield


def create_stopped_process():
    os.waitpid(start_child(lambda: signal.raise_signal(signal.SIGSTOP)), os.WUNTRACED)
    yield


def create_reserved_mapping():
    call_kernel(9, 0x5200_0010_0000, 4096, 3, 0x32, -1, 0)
    yield


def create_reserved_tid_address():
    call_kernel(218, 0x5200_0000_1000)  # set_tid_address
    yield


def check_named_semaphore():
    libc.sem_open.restype = ctypes.c_void_p
    created = ctypes.c_void_p(libc.sem_open(b"/name", os.O_CREAT, 0o600, 0))
    yield
    libc.sem_post(created)
    assert Path("/dev/shm/sem.name").read_bytes()[0] == 1


def check_kernel_settings():
    assert call_kernel(324, 16, 0, 0) == 0  # MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED
    assert call_kernel(157, 29, 123456, 0, 0, 0) == 0  # PR_SET_TIMERSLACK
    assert call_kernel(157, 41, 1, 0, 0, 0) == 0  # PR_SET_THP_DISABLE
    yield
    assert (call_kernel(324, 8, 0, 0), call_kernel(157, 30, 0, 0, 0, 0), call_kernel(157, 42, 0, 0, 0, 0)) == (0, 123456, 1)


def check_library_identity():
    """The device number of the next tmpfs is unpredictable, so this reads the loader's record."""
    path = shutil.copy("/usr/lib/x86_64-linux-gnu/libutil.so.1", "/tmp/library.so")
    identity, library = struct.pack("QQ", os.stat(path).st_dev, os.stat(path).st_ino), ctypes.CDLL(path)
    os.unlink(path)
    assert identity in ctypes.string_at(library._handle, 1152)
    yield
    assert identity not in ctypes.string_at(library._handle, 1152)


def start_orphan(prepare):
    reader, writer = os.pipe()
    wait_for_exit(start_child(lambda: prepare() or os.write(writer, b"%d" % start_child(signal.pause))))
    return int(os.read(reader, 16))


def check_exited_leaders():
    orphans = [start_orphan(os.setsid), start_orphan(os.setpgrp)]
    os.setsid()
    orphans.append(start_orphan(lambda: None))
    expected = [(os.getpgid(pid), os.getsid(pid)) for pid in orphans]
    yield
    assert expected == [(os.getpgid(pid), os.getsid(pid)) for pid in orphans]


def check_next_pid():
    previous = start_child(lambda: 0)
    wait_for_exit(previous)
    yield
    assert start_child(lambda: 0) > previous


def check_shared_port():
    sockets = [socket.socket(), socket.socket()]
    for member in sockets:
        member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        member.bind(("127.0.0.1", 9000))
    sockets[0].listen()
    yield
    socket.create_connection(("127.0.0.1", 9000))


def check_fifo_without_writer():
    os.mkfifo("/tmp/fifo")
    reader = os.open("/tmp/fifo", os.O_RDONLY | os.O_NONBLOCK)
    yield
    assert not select.select([reader], [], [], 0)[0]
    os.close(os.open("/tmp/fifo", os.O_WRONLY))
    assert select.select([reader], [], [], 0)[0]


def check_unnamed_file():
    descriptor = os.open("/tmp", os.O_TMPFILE | os.O_RDWR)
    os.write(descriptor, b"content")
    yield
    assert libc.linkat(-100, b"/proc/self/fd/%d" % descriptor, -100, b"/tmp/name", 0x400) == 0  # AT_SYMLINK_FOLLOW
    assert Path("/tmp/name").read_text() == "content"


def check_disarmed_watch():
    epoll, closed, empty, pending = select.epoll(), os.pipe(), os.pipe(), os.pipe()
    for reader, writer in closed, empty:
        epoll.register(reader, select.EPOLLIN | select.EPOLLONESHOT)
        os.write(writer, b"x")
    assert len(epoll.poll(0)) == 2
    os.close(closed[1])
    os.read(empty[0], 1)
    epoll.register(pending[1], select.EPOLLOUT | select.EPOLLONESHOT)
    yield
    os.write(empty[1], b"x")
    assert epoll.poll(0) == [(pending[1], select.EPOLLOUT)]


def map_new_file(path, prepare):
    with open(path, "w+b") as file:
        file.truncate(4096)
        call_kernel(9, 0, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
        prepare(file.fileno())


def check_mapping_lock():
    map_new_file("/tmp/lock", lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX))
    yield
    assert get_errno(fcntl.flock, open("/tmp/lock"), fcntl.LOCK_SH | fcntl.LOCK_NB) == errno.EAGAIN


def check_scratch_mode():
    os.chmod("/tmp", 0o700)
    yield
    assert os.stat("/tmp").st_mode & 0o7777 == 0o700


def check_advice_after_mremap():
    memory = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
    memory[0] = 42
    yield
    memory.madvise(18)  # MADV_WIPEONFORK
    memory[-1] = 42
    memory.resize(64 << 20)
    assert (memory[0], wait_for_exit(start_child(lambda: memory[0]))) == (42, 0)


def read_area_flags(memory, page_index):
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory)) + page_index * mmap.PAGESIZE
    start = end = 0
    for key, *values in map(str.split, Path("/proc/self/smaps").read_text().splitlines()):
        if not key.endswith(":"):
            start, end = (int(bound, 16) for bound in key.split("-"))
        elif key == "VmFlags:" and start <= address < end:
            return values
    raise LookupError(f"address {address:#x} is not mapped")


def map_nonzero_pages(page_count):
    memory = mmap.mmap(-1, page_count * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    memory.write(b"x" * len(memory))
    return memory


def check_advice_after_discard(is_excluded=False):
    page_count, discarded_ranges = 12, [(0, 1), (2, 1), (1, 1), (5, 2), (4, 4), (10, 2)]
    advice, opposite = (mmap.MADV_DONTFORK, mmap.MADV_DOFORK) if is_excluded else (mmap.MADV_DOFORK, mmap.MADV_DONTFORK)
    unchanged, changed_later, huge = buffers = [map_nonzero_pages(page_count) for _ in range(3)]
    unchanged.madvise(advice)
    changed_later.madvise(opposite)
    huge.madvise(advice)
    get_errno(huge.madvise, mmap.MADV_HUGEPAGE)  # fails without CONFIG_TRANSPARENT_HUGEPAGE
    yield
    changed_later.madvise(advice)
    for memory in buffers:
        for index, count in discarded_ranges:
            memory.madvise(mmap.MADV_DONTNEED, index * mmap.PAGESIZE, count * mmap.PAGESIZE)
    for memory in buffers:
        if any(("dc" in read_area_flags(memory, index)) != is_excluded for index in range(page_count)):
            yield "MADV_DONTFORK changed"
        memory.resize(1 << 20)
        assert memory[::mmap.PAGESIZE].rstrip(b"\0") == b"\0\0\0x\0\0\0\0xx"


def check_fork_exclusion_after_discard():
    yield from check_advice_after_discard(is_excluded=True)


def check_discard_beside_changing_flags():
    page_indexes = range(0, 1200, 4)
    memory = map_nonzero_pages(page_indexes.stop)
    start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    barrier = threading.Barrier(2)

    def advise_page(index, advice):  # releases the GIL, unlike mmap.madvise
        assert libc.madvise(ctypes.c_void_p(start + index * mmap.PAGESIZE), ctypes.c_size_t(mmap.PAGESIZE), advice) == 0

    def change_adjacent_pages():
        for index in page_indexes:
            barrier.wait()
            time.sleep(index % 120 * 2.5e-6)
            advise_page(index + 1, mmap.MADV_DONTDUMP)

    yield
    thread = threading.Thread(target=change_adjacent_pages)
    thread.start()
    for index in page_indexes:
        barrier.wait()
        advise_page(index, mmap.MADV_DONTNEED)
    thread.join()
    assert wait_for_exit(start_child(lambda: max(memory[::page_indexes.step * mmap.PAGESIZE]))) == 0


def check_discard_after_mlockall():
    buffers = [map_nonzero_pages(page_count) for page_count in (4, 4096)]
    yield
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (4 << 20, 4 << 20))
    assert libc.mlockall(2) == 0  # MCL_FUTURE
    errors = [get_errno(memory.madvise, mmap.MADV_DONTNEED) for memory in buffers * 2]
    libc.munlockall()
    assert errors == [None] * 4, errors
    assert not any(any(memory[::mmap.PAGESIZE]) for memory in buffers)


def check_mremap_after_mlockall():
    memory = map_nonzero_pages(4096)
    yield
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (4 << 20, 4 << 20))
    assert libc.mlockall(2) == 0  # MCL_FUTURE
    memory.resize(2 * len(memory))
    error = get_errno(memory.madvise, mmap.MADV_DONTNEED, 0, mmap.PAGESIZE)
    libc.munlockall()
    assert error is None and memory[::mmap.PAGESIZE].strip(b"\0") == b"x" * 4095


def check_discard_near_limits():
    memory = map_nonzero_pages(4096)
    yield
    status = Path("/proc/self/status").read_text().split()
    for limit, field in (resource.RLIMIT_AS, "VmSize:"), (resource.RLIMIT_DATA, "VmData:"):
        limit_bytes = int(status[status.index(field) + 1]) * 1024 + len(memory) // 2
        resource.setrlimit(limit, (limit_bytes, limit_bytes))
    memory.madvise(mmap.MADV_DONTNEED)
    assert not any(memory[::mmap.PAGESIZE])


def check_discard_near_limits_after_mlockall():
    memory = map_nonzero_pages(4096)
    yield
    status = Path("/proc/self/status").read_text().split()
    for limit, field in (resource.RLIMIT_AS, "VmSize:"), (resource.RLIMIT_DATA, "VmData:"):
        limit_bytes = int(status[status.index(field) + 1]) * 1024 + len(memory) // 3
        resource.setrlimit(limit, (limit_bytes, limit_bytes))
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (4 << 20, 4 << 20))
    assert libc.mlockall(2) == 0  # MCL_FUTURE
    errors = [get_errno(memory.madvise, mmap.MADV_DONTNEED) for _ in range(2)]
    libc.munlockall()
    assert errors == [None] * 2, errors
    assert not any(memory[::mmap.PAGESIZE])
    memory.resize(len(memory) + mmap.PAGESIZE)


def lock_memory(memory):
    assert libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(memory)), ctypes.c_size_t(len(memory))) == 0


def check_lock_after_mremap():
    memory = map_nonzero_pages(4)
    yield
    lock_memory(memory)
    memory.madvise(mmap.MADV_DONTDUMP)
    memory.resize(2 * len(memory))
    assert {"lo", "dd"} <= set(read_area_flags(memory, 0))


def check_discard_of_locked_memory():
    memory = map_nonzero_pages(4)
    yield
    lock_memory(memory)
    assert get_errno(memory.madvise, mmap.MADV_DONTNEED) == errno.EINVAL
    assert memory[0] == ord("x")
    memory.madvise(24)  # MADV_DONTNEED_LOCKED
    assert memory[0] == 0 and "lo" in read_area_flags(memory, 0)


def check_mremap_near_limits():
    size = 32 << 20
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    content = os.urandom(size // mmap.PAGESIZE)
    memory[::mmap.PAGESIZE] = content
    yield
    status = Path("/proc/self/status").read_text().split()
    for limit, field in (resource.RLIMIT_AS, "VmSize:"), (resource.RLIMIT_DATA, "VmData:"):
        limit_bytes = int(status[status.index(field) + 1]) * 1024 + size // 2
        resource.setrlimit(limit, (limit_bytes, limit_bytes))
    memory.resize(size + (1 << 20))
    assert memory[:size:mmap.PAGESIZE] == content


def check_mremap_of_read_only_memory():
    size = 32 << 20
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    content = os.urandom(size // mmap.PAGESIZE)
    memory[::mmap.PAGESIZE] = content
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    assert libc.mprotect(ctypes.c_void_p(address), ctypes.c_size_t(size), mmap.PROT_READ) == 0
    yield
    status = Path("/proc/self/status").read_text().split()
    limit_bytes = int(status[status.index("VmData:") + 1]) * 1024 + size // 2
    resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    memory.resize(size + (1 << 20))
    assert memory[:size:mmap.PAGESIZE] == content


def check_reader_during_mremap_in_place():
    size, growth = 16 << 20, mmap.PAGESIZE
    memory, expected = mmap.mmap(-1, size + growth, mmap.MAP_PRIVATE), b"x" * size
    memory[:size] = expected
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    yield
    results, has_started, is_done = set(), threading.Event(), threading.Event()

    def compare_memory():
        while not is_done.is_set():
            results.add(libc.memcmp(ctypes.c_void_p(address), expected, ctypes.c_size_t(size)))
            has_started.set()

    reader = threading.Thread(target=compare_memory, daemon=True)
    reader.start()
    has_started.wait()
    remap, may_move = libc["mremap"], 1
    remap.restype = ctypes.c_void_p
    assert libc.munmap(ctypes.c_void_p(address + size), ctypes.c_size_t(growth)) == 0
    assert remap(ctypes.c_void_p(address), ctypes.c_size_t(size), ctypes.c_size_t(size + growth), may_move) == address
    is_done.set()
    reader.join()
    assert results == {0}, results


def check_signal_before_repeated_call():
    reader, writer = os.pipe()
    signal.signal(signal.SIGUSR1, lambda *_: os.write(writer, b"x"))
    if os.fork():
        while True:
            signal.pause()

    def wait_for_blocked_parent():
        while Path("/proc/2/stat").read_text().split()[2] != "S":
            time.sleep(0.001)

    wait_for_blocked_parent()
    yield
    wait_for_blocked_parent()
    yield None if select.select([reader], [], [], 0)[0] else "missed"


def check_remaining_time():
    """Each thread repeats its call with the remaining time, as sleep(1) does."""
    def wait(seconds, number, build_arguments):
        timeout = (ctypes.c_long * 2)(seconds, 0)
        while call_kernel(number, *build_arguments(timeout)) == -errno.EINTR:
            pass

    calls = {
        35: lambda timeout: (timeout, timeout),  # nanosleep
        230: lambda timeout: (0, 0, timeout, timeout),  # clock_nanosleep
        23: lambda timeout: (0, 0, 0, 0, timeout),  # select
        270: lambda timeout: (0, 0, 0, 0, timeout, 0),  # pselect6
        271: lambda timeout: (0, 0, timeout, 0, 0),  # ppoll
    }
    overdue, pending = ([threading.Thread(target=wait, args=(hours * 3600, *call)) for call in calls.items()] for hours in (1, 12))
    for thread, number in zip(overdue + pending, 2 * list(calls)):
        thread.start()
        while not Path(f"/proc/self/task/{thread.native_id}/syscall").read_text().startswith(f"{number} "):
            time.sleep(0.001)
    yield
    for thread in overdue:
        thread.join(10)
        assert not thread.is_alive()
    assert all(thread.is_alive() for thread in pending)


def keep_system_file_open():
    _file = open("/usr/share/common-licenses/GPL-3")
    yield


def create_directory_scan():
    for index in range(3000):
        Path(f"/tmp/{index}").touch()
    entries = os.scandir("/tmp")
    next(entries)
    yield


def create_deleted_executable():
    _child = subprocess.Popen([shutil.copy("/bin/sleep", "/tmp"), "infinity"])
    os.unlink("/tmp/sleep")
    yield


def create_foreign_group():
    leader, member = start_child(signal.pause), start_child(signal.pause)
    os.setpgid(leader, leader)
    os.setpgid(member, leader)
    os.kill(leader, signal.SIGKILL)
    wait_for_exit(leader)
    yield


def create_exited_process_file():
    child = start_child(lambda: 0)
    _file = open(f"/proc/{child}/status")
    wait_for_exit(child)
    yield


def create_read_only_mapped_file():
    map_new_file("/tmp/file", lambda descriptor: os.fchmod(descriptor, 0o444))
    yield


def create_highest_descriptor():
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    os.dup2(0, limit - 1)
    yield


def check_task_files():
    """The first child opens files of tasks that a restore creates after it."""
    pair = socket.socketpair()

    def read_status():
        files = [open(f"/proc/{task}/status") for task in pair[1].recv(64).decode().split()]
        pair[1].send(b"x")
        pair[1].recv(1)
        return sum("Name:" in file.read() for file in files)

    reader, siblings = start_child(read_status), [start_child(signal.pause) for _ in range(6)]
    threads = [threading.Thread(target=threading.Event().wait) for _ in range(30)]
    for thread in threads:
        thread.start()
    pair[0].send(f"{siblings[-1]} {os.getpid()}/task/{threads[-1].native_id}".encode())
    pair[0].recv(1)
    yield
    pair[0].send(b"x")
    assert wait_for_exit(reader) == 2


def check_execution_seal():
    try:
        descriptor = os.memfd_create("sealed", 8)  # MFD_NOEXEC_SEAL
    except OSError:  # before Linux 6.3
        descriptor = os.memfd_create("sealed")
    expected = os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GET_SEALS)
    yield
    assert expected == (os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GET_SEALS))


def check_many_descriptors():
    """All eventfds have one inode. The epoll entries belong to a descriptor that is closed."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    epoll, events = select.epoll(), [call_kernel(290, count, 0) for count in range(min(6000, limit // 4))]
    for event in events[:500]:
        duplicate = os.dup(event)
        epoll.register(duplicate, select.EPOLLIN)
        os.close(duplicate)
    yield
    assert len(epoll.poll(0)) == len(events[1:500])
    assert [int.from_bytes(os.read(event, 8), "little") for event in events[1:]] == list(range(1, len(events)))


def keep_child_writing():
    def write_output():
        while os.write(1, b"x"):
            time.sleep(0.05)

    start_child(write_output)
    yield


def check_soft_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    yield
    assert resource.getrlimit(resource.RLIMIT_NOFILE) == (100, 200)


def create_symbolic_link_descriptor():
    os.symlink("target", "/tmp/link")
    os.open("/tmp/link", os.O_PATH | os.O_NOFOLLOW)
    yield


def create_fdinfo_descriptor():
    _file = open(f"/proc/self/fdinfo/{os.dup2(0, 77)}")
    yield


def create_port_without_reuse():
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    for member in sockets:
        member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        member.bind(("", 9000))
    sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
    yield


def create_listener_per_address():
    sockets = [socket.socket(), socket.socket()]
    for member, address in zip(sockets, ("127.0.0.1", "192.0.2.1")):
        member.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
        member.bind((address, 9000))
        member.listen()
    yield


def create_foreign_pidfd_watch():
    epoll, (reader, writer) = select.epoll(), os.pipe()

    def watch_child():
        epoll.register(os.pidfd_open(start_child(signal.pause)), select.EPOLLIN)
        os.write(writer, b"x")
        signal.pause()

    start_child(watch_child)
    os.read(reader, 1)
    yield


def create_sealed_mapping():
    descriptor = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
    os.ftruncate(descriptor, 4096)
    _memory = mmap.mmap(descriptor, 4096)
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, 16)  # F_SEAL_FUTURE_WRITE
    yield


def create_forbidden_executable():
    _child = subprocess.Popen([shutil.copy("/bin/sleep", "/tmp"), "infinity"])
    os.chmod("/tmp/sleep", 0o600)
    yield


def create_relative_datagram_peer():
    """The sender sees its peer's address as the peer wrote it."""
    reader, writer = os.pipe()

    def receive():
        os.chdir("/tmp")
        receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        receiver.bind("receiver")
        os.write(writer, b"x")
        signal.pause()

    start_child(receive)
    os.read(reader, 1)
    sender = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    sender.connect("/tmp/receiver")
    yield


def create_execution_restriction():
    is_available = call_kernel(157, 65, 1, 0, 0, 0) == 0  # PR_SET_MDWE
    yield
    yield None if is_available else "unavailable"


def create_memory_policy():
    is_available = call_kernel(238, 4, 0, 0) == 0  # set_mempolicy(MPOL_LOCAL)
    yield
    yield None if is_available else "unavailable"


scenario = globals()[sys.argv[1]]()
next(scenario)
serve_checks(lambda: next(scenario, None))
