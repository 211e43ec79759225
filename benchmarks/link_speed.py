"""Plain TCP between real machines, with all of them sending at once. It needs only the standard library.

On each machine, with its own --me:  python benchmarks/link_speed.py alpha,beta,gamma --me 0
Each prints the megabytes a second that it received in each round, and its round trip on an idle link.
"""

import argparse
import contextlib
import json
import select
import socket
import statistics
import time

CHUNK = memoryview(bytearray(1 << 20))
ROUND_TRIPS = 200


def dial(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            return socket.create_connection((host, port))
        time.sleep(0.1)
    raise TimeoutError(f"{host} is not listening.")


def round_trip_s(outgoing: socket.socket, incoming: socket.socket) -> float:
    """Times echoes from the next machine, while echoing for the one before."""
    times_s, echoed, sent_at = [], 0, time.monotonic()
    outgoing.send(b"?")
    while len(times_s) < ROUND_TRIPS or echoed < ROUND_TRIPS:
        wanted = [outgoing] * (len(times_s) < ROUND_TRIPS) + [incoming] * (echoed < ROUND_TRIPS)
        for ready in select.select(wanted, [], [])[0]:
            byte = ready.recv(1)
            if ready is incoming:
                echoed += incoming.send(byte)
                continue
            times_s.append(time.monotonic() - sent_at)
            sent_at = time.monotonic()
            if len(times_s) < ROUND_TRIPS:
                outgoing.send(byte)
    return statistics.median(times_s)


def flood(outgoing: list[socket.socket], incoming: list[socket.socket], seconds: float) -> float:
    """The bytes a second that arrive while every connection is kept full."""
    received, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        readable, writable, _ = select.select(incoming, outgoing, [], 0.1)
        received += sum(each.recv_into(CHUNK) for each in readable)
        for each in writable:
            each.send(CHUNK)
    return received / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=lambda text: text.split(","))
    parser.add_argument("--me", type=int, required=True, help="this machine's place among the hosts")
    parser.add_argument("--streams", type=int, default=16, help="out of each machine, spread over the others")
    parser.add_argument("--port", type=int, default=8100, help="this and the next")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=2, help="for each round")
    args = parser.parse_args()
    others = args.hosts[args.me + 1 :] + args.hosts[: args.me]
    echoes, streams = (socket.create_server(("", port), backlog=args.streams) for port in (args.port, args.port + 1))
    outgoing = [dial(others[stream % len(others)], args.port + 1) for stream in range(args.streams)]
    incoming = [streams.accept()[0] for _ in range(args.streams)]
    trip_s = round_trip_s(dial(others[0], args.port), echoes.accept()[0])
    for each in outgoing:
        each.setblocking(False)
    # One round before and one after, so that the others are sending throughout those that count.
    flood(outgoing, incoming, args.seconds)
    speeds = [round(flood(outgoing, incoming, args.seconds) / 1e6) for _ in range(args.rounds)]
    with contextlib.suppress(ConnectionError):
        flood(outgoing, incoming, args.seconds)
    print(json.dumps({"megabytes_per_s": speeds, "round_trip_ms": round(trip_s * 1e3, 2)}))


if __name__ == "__main__":
    main()
