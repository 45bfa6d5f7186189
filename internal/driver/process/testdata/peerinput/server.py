"""Each request returns what the previous timer had seen of its connection, and then opens another and starts a timer.

The argument is a class of the module selectors, or "thread" for a blocking client that tests its socket before a use.
"""
import asyncio, os, selectors, socket, sys, threading, time

result = "none"


def read_state(peer: socket.socket) -> str:
    try:
        return "data" if peer.recv(1024, socket.MSG_DONTWAIT) else "closed"
    except BlockingIOError:
        return "open"
    except ConnectionResetError:
        return "closed"


def start_timer(peer: socket.socket) -> None:
    loop, states = asyncio.get_running_loop(), ["open"]

    def record_input() -> None:
        loop.remove_reader(peer)
        states.append(read_state(peer))

    def store_result() -> None:
        global result
        result = states[-1]
        peer.close()

    def run_callback() -> None:
        loop.remove_reader(peer)
        store_result()

    def run_thread() -> None:
        time.sleep(3600)
        states.append(read_state(peer))
        store_result()

    if sys.argv[1] == "thread":
        threading.Thread(target=run_thread, daemon=True).start()
    else:
        loop.add_reader(peer, record_input)
        loop.call_later(3600, run_callback)


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    global result
    if await reader.read(4096):
        host, port = os.environ["PEER_ADDRESS"].split(":")
        peer = socket.create_connection((host, int(port)))
        peer.recv(1024)
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + result.encode())
        result = "pending"
        start_timer(peer)
    writer.close()


main_loop = asyncio.SelectorEventLoop(getattr(selectors, sys.argv[1], selectors.DefaultSelector)())
server = main_loop.run_until_complete(asyncio.start_server(serve, "0.0.0.0", 8080))
main_loop.run_forever()
