"""`--on-sigterm hand-over`, for a leader whose machine has no ranks."""

import signal

from tests.runtime.commands import Command, eventually, train
from tests.support.ports import free_ports


def test_a_leader_commits_and_leaves_the_run_to_its_standby_but_ctrl_c_still_ends_it(tmp_path, hurry):
    first, run_dir = free_ports(2), tmp_path / "run"
    addresses = [f"127.0.0.1:{first + offset}" for offset in (0, 1)]
    common = "--coordinators", ",".join(addresses), "--secret-file", tmp_path / "secret"
    flags = *common, "--set", f"hurry={hurry}", "--commit-every", 1000, "--workers", 0, "--on-sigterm", "hand-over"
    with train(run_dir, *flags, "--listen", addresses[0]) as leader:
        leader.await_event("coordinator_started")
        with Command("agent", *common, "--workers", 4, run_dir=run_dir) as agent:
            leader.await_event("step")
            with train(run_dir, *flags, "--listen", addresses[1]) as standby:
                eventually(lambda: len(standby.events("coordinator_started")) == 2)
                reached = leader.events("step")[-1]["step"]
                leader.process.terminate()
                committed = leader.result(143)["committed_step"]
                resume = standby.await_event("resume", leader.events("commit")[0]["time"])
                assert resume["step"] == committed >= reached
                assert committed == max(one["step"] for one in leader.events("step") if one["time"] < resume["time"])
                standby.await_event("step", resume["time"])
                standby.process.send_signal(signal.SIGINT)
                assert standby.result(130)["committed_step"] > committed and agent.wait() == 0
