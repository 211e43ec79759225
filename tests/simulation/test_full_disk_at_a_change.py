"""The end of a plan is not the end of the run, so its save may fail for as long as the disk is full."""

from tests.simulation.resizing import ResizingSetup, ResizingWorld


def test_a_run_waits_for_room_at_a_change_of_shapes():
    setup = ResizingSetup(ranks=2, hosts=2, slots=1, step_s=1.0, commit_every=5, tick_s=0.25, shape_changes=(20,))
    with ResizingWorld(setup) as world:
        world.run(12)
        world.shared_disk.full += 1
        world.run(300)
        assert world.events("step")[-1]["step"] == 20 and not world.events("abort") and not world.events("concluded")
        world.shared_disk.full -= 1
        world.run(30)
        assert {20, 25} <= {event["step"] for event in world.events("commit")}
