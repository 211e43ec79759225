"""Times the native transport's collectives inside XLA executables, with one pinned process for each device.

Machines are simulated: workers on different ones talk over loopback TCP. Variants alternate within one run, every
result is checked, and a figure is the median over the repeats of the slowest worker's time for one collective.
"""

import argparse
import multiprocessing
import os

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.backends.native import determinism, patches
from meshcut.backends.native.transport.ops import Collectives
from meshcut.backends.native.transport.transport import Transport, Tuning
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding, Transfer, num_shards
from meshcut.sharding.collective_plan import sent_elements

VARIANTS = {"default": Tuning(), "rings": Tuning(zero_copy=False), "sleep": Tuning(spin_s=0), "tcp": Tuning()}
Buckets = list[list[Transfer]]


def classic_cases(mesh: Mesh, axis: str, sizes_bytes: list[int]) -> dict[str, Buckets]:
    sub_axes = mesh.sub_axes_of(axis) or mesh.sub_axes
    whole, terms = Sharding.replicated(2), Sharding(((), ()), sub_axes)
    rows, columns = Sharding((sub_axes, ())), Sharding(((), sub_axes))
    kinds = {"gather": (rows, whole), "scatter": (terms, rows), "reduce": (terms, whole), "to-all": (rows, columns)}
    group = num_shards(sub_axes)
    shapes = [(group, group * max(size // 4 // group**2, 1)) for size in sizes_bytes]  # No block has padding.
    return {
        f"{kind} {4 * shape[0] * shape[1] // 1000} kB": [[Transfer(shape, *shardings)]]
        for shape in shapes
        for kind, shardings in kinds.items()
    }


def decoder_layer(mesh: Mesh, batch: int, length: int, width: int, hidden: int) -> Buckets:
    """What one layer moves, forward and back, with split weights and a residual stream split along the sequence."""
    data, model = mesh.sub_axes_of("data"), mesh.sub_axes_of("model")
    split, whole = Sharding((data, model, ())), Sharding((data, (), ()))
    gather = Transfer((batch, length, width), split, whole)
    scatter = Transfer((batch, length, width), Sharding(whole.dims, model), split)
    weights = [((width, width), (data, model))] * 3 + [((width, hidden), (data, model))] * 2
    weights += [((width, width), (model, data)), ((hidden, width), (model, data))]
    gathers, scatters = [], []
    for shape, dims in weights:
        used = tuple(() if sub_axes is data else sub_axes for sub_axes in dims)
        gathers.append(Transfer(shape, Sharding(dims), Sharding(used)))
        scatters.append(Transfer(shape, Sharding(used, data), Sharding(dims)))
    return [gathers, *[[gather], [scatter]] * 2, gathers, *[[gather], [scatter]] * 3, [gather], scatters]


def compile_case(buckets: Buckets, collectives: Collectives, transport: Transport, loops: int):
    """Each bucket's sources are written just before it and its destinations read just after, as in a step."""

    def once(_, carry):
        token, right = carry
        for bucket in buckets:
            one = right.astype(jnp.float32)
            token, destinations = collectives.transfer(
                token, [(each, jnp.full(each.source_shape, one)) for each in bucket]
            )
            for each, destination in zip(bucket, destinations, strict=True):
                right &= jnp.all(destination.ravel()[::16] == num_shards(each.reduced))
        return token, right

    return jax.jit(lambda token: jax.lax.fori_loop(0, loops, once, (token, True))[1]).lower(transport.token).compile()


def work(rank: int, args, cases: dict[str, Buckets], pipe) -> None:
    os.sched_setaffinity(0, {args.cores[rank % len(args.cores)]})
    patches.install_block_pool()
    transports = {}
    for name in args.variants:
        machine = rank if name == "tcp" else rank // args.per_machine
        transports[name] = transport = Transport(b"benchmark", str(machine), tuning=VARIANTS[name])
        transport.record_spans(1 << 14)
        pipe.send(transport.address)
    for generation, buckets in enumerate(cases.values()):
        peers = pipe.recv()  # Also a barrier: nobody may reconnect while another needs the old connections.
        collectives = Collectives(args.mesh, args.target)
        function = compile_case(buckets, collectives, transport, args.loops)
        for name, transport in transports.items():
            transport.load_buckets(collectives.buckets, args.mesh, args.target, rank, "benchmark")
            transport.connect("benchmark", generation, peers[name], timeout_s=600)
        for _ in range(args.repeats):
            for transport in transports.values():
                assert function(transport.token), "a collective gave a wrong answer"
                spans = transport.take_spans()[len(buckets) :]  # The first loop waits for the others to start.
                pipe.send([sum(span.end_s - span.start_s for span in spans), sum(span.waited_s for span in spans)])
    pipe.recv()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--data", type=int, default=4, help="size of the mesh axis")
    add("--model", type=int, default=4, help="size of the mesh axis")
    add("--per-machine", type=int, help="workers that share memory; by default all")
    add("--axis", default="all", help="that the classic collectives work along")
    add("--sizes", nargs="*", type=int, default=[1 << 12, 1 << 20, 1 << 24], help="of their whole arrays, in bytes")
    add("--layer", nargs=4, type=int, default=[32, 128, 512, 1792], help="a decoder's batch, length, width and hidden")
    add("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    add("--loops", type=int, default=17, help="in one call")
    add("--repeats", type=int, default=5, help="calls of each variant")
    add("--cores", nargs="+", type=int, default=sorted(os.sched_getaffinity(0)))
    args = parser.parse_args()
    args.mesh = Mesh.of({"data": args.data, "model": args.model})
    args.per_machine = args.per_machine or args.mesh.size
    args.target = Target(devices_per_machine=args.per_machine)
    return args


def report(name: str, buckets: Buckets, args, pipes) -> None:
    shape = (args.repeats, len(args.variants))
    seconds = np.array([[[pipe.recv() for pipe in pipes] for _ in range(shape[1])] for _ in range(shape[0])])
    total_ms, waited_ms = np.moveaxis(seconds * 1e3 / (args.loops - 1), -1, 0)
    sent_bytes = 4 * sum(sent_elements(each, args.mesh, args.target) for bucket in buckets for each in bucket).max()
    slowest, busy = np.median(total_ms.max(axis=2), axis=0), np.median(total_ms - waited_ms, axis=(0, 2))
    cells = "".join(f"{total:>11.3f} ({own:>7.3f})" for total, own in zip(slowest, busy, strict=True))
    print(f"{name:<20}{sent_bytes / 1e6:>9.3f}{cells}", flush=True)


def main() -> None:
    args = parse_arguments()
    cases = {"decoder layer": decoder_layer(args.mesh, *args.layer), **classic_cases(args.mesh, args.axis, args.sizes)}
    os.environ.update(determinism.worker_environment())
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["__main__"])
    pipes = []
    for rank in range(args.mesh.size):
        ours, theirs = context.Pipe()
        context.Process(target=work, args=(rank, args, cases, theirs), daemon=True).start()
        pipes.append(ours)
    peers = {name: [pipe.recv() for pipe in pipes] for name in args.variants}
    print(f"{args.mesh}, {args.per_machine} workers a machine, load {os.getloadavg()[0]:.1f} at the start")
    print("milliseconds, and in brackets the median worker's without its waits")
    print(f"{'':<20}{'sent MB':>9}" + "".join(f"{name:>21}" for name in args.variants))
    for name, buckets in cases.items():
        for pipe in pipes:
            pipe.send(peers)
        report(name, buckets, args, pipes)
    for pipe in pipes:
        pipe.send(None)


if __name__ == "__main__":
    main()
