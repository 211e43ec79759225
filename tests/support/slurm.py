"""A real Slurm on loopback: munged, slurmctld and several slurmd, all private to one directory."""

import contextlib
import getpass
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import psutil

from tests.runtime.commands import eventually, is_gone
from tests.support.ports import free_ports
from tests.support.processes import all_processes, kill_all

CONFIG = """\
ClusterName=trial
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthType=auth/munge
AuthInfo=socket={root}/munge.socket,cred_expire=5
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation={root}/state
SlurmdSpoolDir={root}/spool-%n
SlurmctldPidFile={root}/slurmctld.pid
SlurmdPidFile={root}/slurmd-%n.pid
SlurmctldLogFile={root}/slurmctld.log
SlurmdLogFile={root}/slurmd-%n.log
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=1000
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0,bf_interval=1
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
KillWait=30
{nodes}
PartitionName=normal Nodes=ALL Default=YES PriorityTier=1
PartitionName=urgent Nodes=ALL PriorityTier=2
"""


class TrialSlurm(contextlib.AbstractContextManager):
    def __init__(self, nodes, cpus):
        self.root = Path(tempfile.mkdtemp(prefix="slurm"))  # Short, because it holds sockets.
        self.nodes = [f"cpu{index}" for index in range(nodes)]
        self.environment = os.environ | {"SLURM_CONF": str(self.root / "slurm.conf")}
        self._daemons = []
        self._configure(cpus)
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise

    def run(self, *command):
        return subprocess.run(command, env=self.environment, check=True, capture_output=True, text=True).stdout.strip()

    def field(self, job, name):
        return self.run("squeue", "--noheader", "--states=all", f"--jobs={job}", f"--Format={name}:")

    def processes(self):
        """Job steps detach from slurmd, so they are recognised by this cluster's own files."""
        return [one for one in all_processes() if self._owns(one)]

    def _owns(self, process):
        with contextlib.suppress(psutil.Error):
            if process.name() == "slurmstepd":  # It overwrites its environment with its title.
                return any(Path(file.path).is_relative_to(self.root.resolve()) for file in process.open_files())
            return process.environ().get("SLURM_CONF") == self.environment["SLURM_CONF"]
        return False

    def _configure(self, cpus):
        port, host = free_ports(1 + len(self.nodes)), socket.gethostname().partition(".")[0]
        common = f"NodeHostname={host} NodeAddr=127.0.0.1 CPUs={cpus} RealMemory=64000"
        lines = [f"NodeName={node} Port={port + 1 + index} {common}" for index, node in enumerate(self.nodes)]
        text = CONFIG.format(host=host, port=port, user=getpass.getuser(), root=self.root, nodes="\n".join(lines))
        (self.root / "slurm.conf").write_text(text)
        (self.root / "munge.key").write_bytes(os.urandom(64))
        for directory in ("state", *(f"spool-{node}" for node in self.nodes)):
            (self.root / directory).mkdir()

    def _start(self):
        files = [f"--{kind}-file={self.root}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
        self._daemon("munged", "--foreground", "--force", f"--socket={self.root}/munge.socket", *files)
        eventually((self.root / "munge.socket").exists)
        self.start_controller()
        for node in self.nodes:
            self.boot(node)
        eventually(lambda: set(self.run("sinfo", "--noheader", "--Node", "--format=%T").split()) == {"idle"})

    def start_controller(self):
        self._controller = self._daemon("slurmctld", "-D")
        eventually(lambda: subprocess.run("squeue", env=self.environment, capture_output=True).returncode == 0)

    def stop_controller(self):
        self._controller.terminate()
        self._controller.wait()

    def boot(self, node):
        self._daemon("slurmd", "-D", "-N", node)

    def _daemon(self, *command):
        quiet = subprocess.DEVNULL
        self._daemons.append(subprocess.Popen(command, env=self.environment, stdout=quiet, stderr=quiet))
        return self._daemons[-1]

    def _kill_the_rest(self):
        """Returns those that it found. One of them may have started another meanwhile."""
        kill_all(found := self.processes())
        return found

    def __exit__(self, *_):
        for daemon in self._daemons:
            daemon.kill()
            daemon.wait()
        eventually(lambda: not self._kill_the_rest())
        for log in sorted(self.root.glob("slurm*.log")):
            print(log.name, *[line for line in log.read_text().splitlines() if "mpi" not in line][-25:], sep="\n")
        shutil.rmtree(self.root, ignore_errors=True)


class SeparateSlurm(TrialSlurm):
    """Each node has its own processes, and its own disk at the path `local`. Preemption gives a grace time."""

    def __init__(self, nodes):
        self._machines = {}
        super().__init__(nodes, cpus=2)
        self.run("scontrol", "update", "PartitionName=normal", "GraceTime=300")

    @property
    def local(self):
        return self.root / "local"

    def disk(self, node):
        return self.root / f"disk-{node}"

    def boot(self, node):
        for directory in (self.local, self.disk(node)):
            directory.mkdir(exist_ok=True)
        script = f"mount --bind {self.disk(node)} {self.local}; slurmd -D -N {node} & wait; sleep 3600"
        unshare = "unshare", "--pid", "--fork", "--mount-proc", "--kill-child"
        self._machines[node] = self._daemon(*unshare, "sh", "-c", script)

    def run_on(self, node, *command):
        return self.run("nsenter", "--mount", "--target", str(self._machines[node].pid), *command)

    def processes_on(self, node, having=""):
        """Returns the node's processes whose command lines have this text."""
        found = []
        for process in psutil.Process(self._machines[node].pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                found += [process] * (having in " ".join(process.cmdline()) and not is_gone(process))
        return found

    def slurmd(self, node):
        return next(process for process in self.processes_on(node, "slurmd -D") if process.name() == "slurmd")

    def power_off(self, node):
        processes = self.processes_on(node)
        self._machines[node].kill()
        eventually(lambda: all(map(is_gone, processes)))

    def mark_down(self, *nodes):
        """Does at once what Slurm's own timeout would after five minutes."""
        self.run("scontrol", "update", f"NodeName={','.join(nodes)}", "State=DOWN", "Reason=silent")

    def preempt(self, nodes, command="true"):
        """Queues a more urgent job that needs the whole of these nodes, and returns its number."""
        place = f"--nodelist={','.join(nodes)}", f"--nodes={len(nodes)}", "--cpus-per-task=2"
        return self.run("sbatch", "--parsable", "--partition=urgent", *place, "-o/dev/null", f"--wrap={command}")
