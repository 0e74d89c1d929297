"""A cluster whose nodes come and go, and the operator's commands."""

import asyncio
import contextlib
import os
import shutil
import signal
import ssl
import subprocess
import time

from cluster import Cluster, Node, shell

STRANGER = 200


class Member(Node):
    """A node that an operator and a fault may stop at the same time. It runs again when both have let go."""

    def __init__(self, index, options, data):
        super().__init__(index, options, data)
        self.holds, self.dying, self.secrets = 0, None, options.secure and f"{data}/secrets"
        self.leaving = self.buried = self.departed = self.reborn = self.harmed = False
        self.set(replace_after_ms=4000, move_rate=options.move_rate)
        if self.secrets:
            self.set(**credentials(self.secrets))

    def set(self, **flags):
        self.command = amended(self.command, **flags)

    def is_spare(self):
        return self.command[self.command.index("--cells-per-node") + 1] == "0"

    def start(self):
        if not self.holds and not self.departed:
            super().start()

    def send(self, number):
        if process := self.process or self.dying:
            process.send_signal(number)

    @contextlib.asynccontextmanager
    async def down(self, number=signal.SIGKILL):
        """Gives the status with which it stopped."""
        self.holds += 1
        try:
            self.send(number)
            self.dying, self.process = self.process or self.dying, None
            yield self.dying and await asyncio.to_thread(self.dying.wait)
        finally:
            self.holds -= 1
            self.start()

    async def wire(self):
        await shell(
            f"ip link add {self.name} up master hub type veth peer name wire netns {self.holder.pid} && "
            f"{self.enter} sh -c 'ip link set lo up; ip link set wire up; ip addr add {self.ip}/24 dev wire'"
        )

    async def ask(self, path, token="admin.token"):
        """Like `page`, but with credentials, and patient enough for the inspector."""
        tls, header = {}, ""
        if self.secrets:
            context = ssl.create_default_context(cafile=f"{self.secrets}/ca.pem")
            tls = {"ssl": context, "server_hostname": "unzoned.unzoned.internal"}
            if token:
                with open(f"{self.secrets}/{token}") as file:
                    header = f"Authorization: Bearer {file.readline().strip()}\r\n"
        try:
            async with asyncio.timeout(6):
                reader, writer = await asyncio.open_connection(self.ip, 7002, **tls)
                with contextlib.closing(writer):
                    writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\n{header}Connection: close\r\n\r\n".encode())
                    head, _, body = (await reader.read()).decode().partition("\r\n\r\n")
                return int(head.split()[1]), body
        except (OSError, IndexError):
            return 0, ""


def amended(command, **flags):
    command = list(command)
    for name, value in flags.items():
        flag = "--" + name.replace("_", "-")
        if flag in command:
            command[command.index(flag) + 1] = str(value)
        else:
            command += [flag, str(value)]
    return command


def credentials(folder):
    files = {"cluster_ca": "ca.pem", "node_cert": "node.pem", "node_key": "node.key"}
    files.update(admin_token="admin.token", metrics_token="metrics.token")
    return {f"{flag}_file": f"{folder}/{name}" for flag, name in files.items()}


async def run(command, seconds, on_output=lambda so_far: None):
    """The status and output of a command, which is killed after so long."""

    async def read():
        said = b""
        while more := await process.stdout.read(1 << 16):
            said += more
            on_output(said)
        return said

    process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = asyncio.create_task(read())
    try:
        await asyncio.wait([output], timeout=seconds)
    finally:
        if not output.done():
            with contextlib.suppress(ProcessLookupError):
                process.kill()
    return await process.wait(), (await output).decode()


class Fleet(Cluster):
    """`nodes` is changed in place, since players and faults share it."""

    def __init__(self, options, data, more=()):
        os.mkdir(data)
        super().__init__(type(options)(**{**vars(options), "nodes": 0}), data)
        self.options, self.data, self.former, self.secrets = options, data, [], f"{data}/secrets"
        self.nodes += [Member(i + 1, options, data) for i in range(options.nodes)]
        self.stranger = Member(STRANGER, options, data)
        for node in self.nodes:
            node.command += more

    async def start(self):
        if self.options.secure:
            await self.certify(self.secrets)
        await super().start()
        await self.stranger.wire()

    async def certify(self, folder, key=None):
        await shell(f"{self.options.binary} certs init --dir {folder} >/dev/null")
        if key:
            shutil.copy(key, folder)
        await shell(f"{self.options.binary} certs node --dir {folder} node >/dev/null")

    async def add(self, share, again=False):
        """A new node, or `again` a drained one with an empty folder."""
        if again and self.former:
            node = self.former.pop()
            shutil.rmtree(node.data, ignore_errors=True)
            node.leaving, node.departed, node.harmed, node.reborn = False, False, False, True
            await node.drop([])
        else:
            node = Member(len(self.nodes) + len(self.former) + 1, self.options, self.data)
            await node.wire()
        node.set(cells_per_node=share)
        self.nodes.append(node)
        node.start()
        return node

    def remove(self, node):
        self.nodes.remove(node)
        self.former.append(node)

    async def tool(self, *words, seconds=150, **more):
        scheme = "https" if self.options.secure else "http"
        nodes = [node for node in self.nodes if not node.leaving]
        flags = ["--cluster", ",".join(f"{scheme}://{node.ip}:7002" for node in nodes)]
        if self.options.secure:
            flags += ["--cluster-ca-file", f"{self.secrets}/ca.pem"]
            flags += ["--admin-token-file", f"{self.secrets}/admin.token"]
        return await run([self.options.binary, words[0], *flags, *map(str, words[1:])], seconds, **more)

    async def supervise(self, record):
        """Starts again any node that stops by itself, unless it has been drained."""
        while True:
            await asyncio.sleep(0.2)
            for node in self.nodes:
                if node.process and node.process.poll() is not None:
                    status, words, node.process = node.process.returncode, node.last_words(), None
                    refuses = status == 1 and "drained" in words
                    if node.leaving and (status == 0 or refuses):
                        node.departed = True
                    elif node.reborn and refuses:
                        record.add("note", "a disk from before its drain was refused", node.name)
                        shutil.rmtree(node.data)
                    else:
                        record.add("exit", node.name, [status, words])
                    node.start()

    async def stop(self):
        everybody = [*self.nodes, *self.former, self.stranger]
        for node in everybody:
            node.departed = True
            node.send(signal.SIGKILL)
        await asyncio.gather(*(process.stop() for process in [self.etcd, *everybody]))
        await shell("".join(f"ip link del {name} 2>/dev/null; " for name in [*(n.name for n in everybody), "hub"]) + ":")
        for node in everybody:
            node.holder.kill()
            node.holder.wait()
            if node.image:
                await shell(f"umount --lazy {node.disk}")


async def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    return condition()
