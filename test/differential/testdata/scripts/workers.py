"""Serves close-delimited bodies with the help of other processes. The path names a method of Handler."""
import multiprocessing, os, signal, subprocess, sys, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def kill_self():
    os.kill(os.getpid(), signal.SIGKILL)


def run_forked(work):
    if (pid := os.fork()) == 0:
        work()
        os._exit(0)
    os.waitpid(pid, 0)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        getattr(self, self.path[1:], self.send_body)()

    def log_message(self, *_):
        pass

    def send_body(self, body=b"body"):
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)

    def fail_script(self):
        self.send_body(b"")
        subprocess.run("printf bo; exit 1", shell=True, stdout=self.connection)

    def fail_worker(self):
        run_forked(lambda: (self.send_body(b"bo"), os._exit(1)))

    def kill_new_worker(self):
        run_forked(lambda: (self.send_body(b"bo"), kill_self()))

    def kill_late_worker(self):
        self.send_body(b"b")
        time.sleep(0.02)
        run_forked(lambda: (self.wfile.write(b"o"), kill_self()))

    def kill_blocked_worker(self):
        self.files = [open("/dev/null") for _ in range(100)]
        threading.Timer(0.5, kill_self).start()
        self.send_body(b"")
        while True:
            self.wfile.write(bytes(1 << 20))

    def run_failing_commands(self):
        subprocess.run("false")
        self.send_body()
        subprocess.run("false", pass_fds=[self.connection.fileno()])

    def continue_after_failure(self):
        self.send_body(b"")
        subprocess.run("printf bo; /bin/false; printf dy", shell=True, stdout=self.connection)

    def stop_helpers(self):
        subprocess.run("yes | head -1", shell=True, stdout=subprocess.DEVNULL)
        helper = multiprocessing.Process(target=time.sleep, args=[60])
        helper.start()
        helper.terminate()
        helper.join()
        self.send_body()

    def fail_threaded_job(self):
        def fail():
            threading.Thread(target=time.sleep, args=[60]).start()
            os._exit(1)

        run_forked(fail)
        self.send_body()

    def fail_threaded_writer(self):
        def write_forever():
            while True:
                self.wfile.write(b"x")

        def fail():
            self.send_body()
            threading.Thread(target=write_forever).start()
            time.sleep(0.01)
            os._exit(1)

        run_forked(fail)

    def terminate_new_worker(self):
        def terminate():
            self.send_body(b"bo")
            signal.raise_signal(signal.SIGTERM)

        run_forked(terminate)

    def fail_job_after_response(self):
        self.send_body()
        run_forked(lambda: os._exit(1))

    def upgrade_and_fail_job(self):
        self.wfile.write(f"HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: {self.headers['Upgrade']}\r\n\r\nbody".encode())
        if (pid := os.fork()) == 0:
            os._exit(1)
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)

    def kill_job_and_upgrade(self) -> None:
        job = multiprocessing.Process(target=time.sleep, args=[60])
        job.start()
        job.join(0.3)
        job.kill()
        job.join()
        self.wfile.write(b"HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n" + bytes(200_000))

    def upgrade_and_crash(self):
        self.upgrade_and_fail_job()
        os._exit(1)

    def leave_zombie(self):
        zombie = subprocess.Popen("false")
        os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
        self.send_body()


server = ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler)
while sys.argv[1] == "supervised":
    run_forked(server.serve_forever)
server.serve_forever()
