"""Nodes in network namespaces of their own, and an etcd, on a bridge in the namespace of the check."""

import asyncio
import fcntl
import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import tempfile
import time

# A range that is reserved for examples. It exists only inside the namespaces of the check.
HUB = "192.0.2.254"
# It guards nothing, as the nodes are `--insecure`. machine.sh has the same.
SECRET = "3b9f6e0d41c7a2585d1e9c04f7a36b28"
# The ioctl that stops an ext4 at once, and its flag for writing out neither the journal nor any data.
EXT4_SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


async def shell(command, text=""):
    process = await asyncio.create_subprocess_shell(command, stdin=subprocess.PIPE)
    await process.communicate(text.encode())
    if process.returncode:
        raise RuntimeError(f"failed: {command}")


class Process:
    def __init__(self, name, command, logs):
        self.name, self.command, self.log, self.process = name, command, f"{logs}/{name}.log", None

    def start(self):
        if not self.process:
            with open(self.log, "a") as log:
                self.born_at = log.tell()
                self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def life(self):
        """What it has logged since it was started."""
        return pathlib.Path(self.log).read_bytes()[self.born_at :].decode(errors="replace")

    def last_words(self):
        """The last line of that, but for the news that other threads log while it exits."""
        lines = [line.strip() for line in self.life().splitlines() if line.split()[1:2] not in (["INFO"], ["WARN"])]
        return next(filter(None, reversed(lines)), "")

    def send(self, number):
        if self.process:
            self.process.send_signal(number)

    async def stop(self, number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            await asyncio.to_thread(process.wait)


class Node(Process):
    def __init__(self, index, options, data):
        name, self.ip = f"n{index}", f"192.0.2.{index}"
        self.disk, self.small = f"{data}/{name}", "full_disk" in (options.faults or [])
        self.full, self.memory = False, tempfile.mkdtemp(dir="/dev/shm")
        # A stage may hold a node back, or give it a reason to stop: a disk that hangs, or a handler that gets it killed.
        self.is_founder, self.may_fail, self.may_be_killed, self.kills = True, False, False, 0
        self.rebooted_at = 0
        self.may_starve = False  # While a stage refuses it memory.
        self.may_leave = False  # While it is being drained.
        self.rot = []  # Each file that we have damaged, the place, and the up to eight bytes that are there since.
        os.mkdir(self.disk)
        if self.small:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400M", "none", self.disk], check=True)
        self.image = options.power and f"{self.disk}.ext4"
        if self.image:
            subprocess.run(["mkfs.ext4", "-q", self.image, "2G"], check=True, stdout=subprocess.DEVNULL)
            self.mount()
        self.data, self.holder = f"{self.disk}/data", subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.enter = f"nsenter -t {self.holder.pid} -n"
        flags = (
            f"node --name {name} --data {self.data} --etcd http://{HUB}:2379 --insecure --gateways 1 "
            f"--listen {self.ip}:7001 --admin-listen {self.ip}:7002 --peer-listen {self.ip}:7003 "
            f"--replicas {options.replicas} --cells-per-node {1 if options.one_cell else 2} --memory 256MiB "
            "--checkpoint-after 256KiB --retained-log 512KiB --drift-after-ms 4000 "
            f"--proof-dir {self.memory} "
            f"--replace-after-ms {4000 if options.lose_node or options.rebuild else 60000}"
        )
        flags += f" --snapshot-rate {options.snapshot_rate}" if options.snapshot_rate else ""
        flags += f" --token-secret-file {data}/secret" if options.features else ""
        limit = ["prlimit", f"--nofile={options.open_files}"] if "throng" in (options.faults or []) else []
        super().__init__(name, [*self.enter.split(), *limit, options.binary, *flags.split()], options.out)

    def reboot(self):
        """Its machine forgets the note with which it would prove that its disk is current, and with `--power` all that was not synced."""
        self.rebooted_at = time.monotonic()
        shutil.rmtree(self.memory)
        os.mkdir(self.memory, 0o700)
        if self.image:
            disk = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(disk, EXT4_SHUTDOWN, NO_FLUSH)
            os.close(disk)
            deadline = time.monotonic() + 5  # It can be busy just after its process has ended. Nothing reaches it meanwhile.
            while subprocess.run(["umount", self.disk], check=time.monotonic() > deadline).returncode:
                time.sleep(0.05)
            self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,commit=300", self.image, self.disk], check=True)

    def has_left(self):
        """Whether it has ended as a drained node does."""
        return self.process.poll() == 0 or self.process.poll() == 1 and "drained" in self.last_words()

    def rotten_files(self):
        """The files that have our damage now. It goes when a disk is emptied or set aside, and may return with an old copy."""
        files = (path for path, at, left in self.rot if path.is_file() and path.read_bytes()[at : at + 8] == left)
        return [str(path.relative_to(self.data)) for path in files]

    def megabytes(self):
        return int(pathlib.Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) // 256

    async def page(self, path):
        """The status and body of an admin page, or status 0."""
        try:
            async with asyncio.timeout(2):
                reader, writer = await asyncio.open_connection(self.ip, 7002)
                writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
                head, _, body = (await reader.read()).decode().partition("\r\n\r\n")
                writer.close()
                return int(head.split()[1]), body
        except (OSError, IndexError):
            return 0, ""

    async def drop(self, matches):
        """Drops the incoming packets that fit any of these nftables matches, and no others."""
        rules = "".join(f"{match} drop\n" for match in matches)
        table = f"table ip cut {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        await shell(f"{self.enter} nft -f -", "flush ruleset\n" + table)


class Cluster:
    def __init__(self, options, data):
        # As variables, so that an older release takes no notice.
        if options.placement != "default":
            os.environ["UNZONED_PLACEMENT"] = options.placement
        if options.pack_to_percent:
            os.environ["UNZONED_PACK_TO_PERCENT"] = str(options.pack_to_percent)
        if options.batches:
            os.environ.update(INDEPENDENT_TOIL_US="150", UNZONED_HANDLER_THREADS="4")
        if options.batches or "horde" in options.chores:
            os.environ["UNZONED_UNLIMITED_FROM"] = f"{HUB}/32"
        os.environ["INDEPENDENT_CHORES"] = " ".join(options.chores)
        if options.features:
            os.environ["INDEPENDENT_GRACE"] = str(options.grace)
            with open(f"{data}/secret", "w") as file:
                file.write(SECRET + "\n")
        self.nodes = [Node(i + 1, options, data) for i in range(options.nodes)]
        self.binary, self.needs_order = options.binary, True  # A release of format 6 founds a world without `found`.
        self.one_cell = options.one_cell
        # A place for a second process of some node.
        self.spare = Node(100, options, data) if "deaf_twin" in (options.faults or []) else None
        urls = f"--listen-client-urls http://{HUB}:2379 --advertise-client-urls http://{HUB}:2379"
        self.etcd = Process("etcd", f"etcd --data-dir {data}/etcd {urls}".split(), options.out)

    async def start(self):
        await shell(f"ip link set lo up && ip link add hub up type bridge && ip addr add {HUB}/24 dev hub")
        self.etcd.start()
        for node in filter(None, [*self.nodes, self.spare]):
            await shell(
                f"ip link add {node.name} up master hub type veth peer name wire netns {node.holder.pid} && "
                f"{node.enter} sh -c 'ip link set lo up; ip link set wire up; ip addr add {node.ip}/24 dev wire'"
            )
        founders = [node for node in self.nodes if node.is_founder]
        for node in founders:
            node.start()
        if self.needs_order:
            await shell(f"{self.binary} found --nodes {len(founders)} --data {founders[0].data} >/dev/null")
        if self.one_cell:
            await self.shrink_to_one_cell()

    async def shrink_to_one_cell(self):
        """Spares cannot found a world, so the others become spares afterwards."""
        for node in self.nodes[1:]:
            await self.ready(60)
            await node.stop(signal.SIGTERM)
            node.command[node.command.index("--cells-per-node") + 1] = "0"
            node.start()
        async with asyncio.timeout(40):
            while [len(it["voters"]) for it in json.loads((await self.nodes[0].page("/status"))[1] or "{}").get("replicas", [])] != [3]:
                await asyncio.sleep(0.2)

    async def ready(self, seconds):
        """Waits until all running nodes are ready together. Returns what those that are not say."""
        deadline = time.monotonic() + seconds
        while True:
            running = [node for node in self.nodes if node.process]
            pages = await asyncio.gather(*(node.page("/readyz") for node in running))
            late = {node.name: body for node, (status, body) in zip(running, pages) if status != 200}
            if not late or time.monotonic() > deadline:
                return late
            await asyncio.sleep(0.2)

    async def stop(self):
        await asyncio.gather(*(process.stop() for process in [self.etcd, *self.nodes]))
        for node in filter(None, [*self.nodes, self.spare]):
            node.holder.kill()
            if node.small or node.image:
                await shell(f"umount {node.disk}")
