"""An HTTP store on the report host for result files, barriers and the reference clock."""

import http.client
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class AbortedError(Exception):
    """Another host has failed."""


def start_store(address: tuple[str, int], host_count: int) -> None:
    """Serves `PUT NAME`, `GET NAME`, which waits for that file, `GET /barrier/NAME` and `GET /time`."""
    files: dict[str, bytes] = {}
    arrival_counts: Counter[str] = Counter()
    condition = threading.Condition()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True
        wbufsize = 65536

        def do_PUT(self) -> None:
            content = self.rfile.read(int(self.headers["Content-Length"]))
            with condition:
                files.setdefault(self.path, content)
                condition.notify_all()
            self.send_content(200, b"")

        def do_GET(self) -> None:
            if self.path == "/time":
                return self.send_content(200, b"%d" % time.monotonic_ns())
            with condition:
                arrival_counts[self.path] += 1
                if self.path.startswith("/barrier/") and arrival_counts[self.path] == host_count:
                    files[self.path] = b"%d" % time.monotonic_ns()
                    condition.notify_all()
                condition.wait_for(lambda: self.path in files or "/abort" in files)
            self.send_content(200 if self.path in files else 500, files.get(self.path, files.get("/abort", b"")))

        def send_content(self, status: int, content: bytes) -> None:
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    ThreadingHTTPServer.request_queue_size = 256
    threading.Thread(target=ThreadingHTTPServer(address, Handler).serve_forever, daemon=True).start()


class StoreClient:
    def __init__(self, host: str, port: int) -> None:
        self.connection = http.client.HTTPConnection(host, port, timeout=600)

    def send_request(self, method: str, name: str, content: bytes | None = None) -> bytes:
        self.connection.request(method, "/" + name, content)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise AbortedError(body.decode())
        return body

    def put_file(self, name: str, content: bytes) -> None:
        self.send_request("PUT", name, content)

    def get_file(self, name: str) -> bytes:
        return self.send_request("GET", name)

    def wait_for_hosts(self, barrier: str) -> int:
        """Returns the reference time at which the last host arrived."""
        return int(self.get_file(f"barrier/{barrier}"))

    def measure_clock(self) -> tuple[int, int, int]:
        """Returns the round trip, the local time and the reference clock's offset of the fastest of 20 requests."""
        samples = []
        for _ in range(20):
            start_ns = time.monotonic_ns()
            reference_ns = int(self.get_file("time"))
            end_ns = time.monotonic_ns()
            samples.append((end_ns - start_ns, end_ns, reference_ns - (start_ns + end_ns) // 2))
        return min(samples)
