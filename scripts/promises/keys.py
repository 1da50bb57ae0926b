"""Three operators who found a network, replace their keys and set upload windows, by the commands of docs/operators.md.

They lay it out as `trefoil dev` would, so that every other fault can meet it.
"""

import contextlib
import math
import re
import shutil
import subprocess
import time

import files

PARTIES = range(3)
FIRST_PORT = 21000
CLIENTS = {**{f"hospital-{it}": ["--hospital", it] for it in range(1, files.HOSPITALS + 1)},
           "researcher": ["--researcher", "researcher"], "auditor": ["--auditor", "auditor"]}


class Operators:
    def __init__(self, network):
        self.network, self.recorder, self.folder = network, network.recorder, network.net / "keys"
        self.fingerprints = {}

    def run(self, *words, check=True):
        ended = subprocess.run([self.network.trefoil, *map(str, words)], cwd=self.folder, capture_output=True, text=True)
        if check and ended.returncode:
            raise RuntimeError(f"{words}: {ended.stderr}")
        return ended.stdout + ended.stderr * (not check)

    def address(self, node):
        return f"127.0.0.1:{FIRST_PORT + node.group % 100}"

    def publish(self, party, *words):
        self.fingerprints[party] = self.run("party", *words, "--out", f"party-{party}")[:64]

    def make_keys(self, party, *words):
        addresses = [word for node in self.network.of(party, "coordinator") for word in ("--coordinator", self.address(node))]
        self.publish(party, "init", "--party", party, *addresses, "--workers", "127.0.0.0/24", "--keys", "new-keys", *words)
        (self.folder / "new-keys").rename(self.folder / f"keys-{party}")

    def agree(self, *terms):
        replaces = ["--replaces", "network"] * (self.folder / "network").exists()
        self.run("network", "draft", "--schema", self.recorder.work / "schema.sql", "--hospitals", files.HOSPITALS, "--min-cell", 0,
                 *terms, *replaces, "--out", "network", *(f"party-{it}" for it in PARTIES))
        for party in PARTIES:
            sign = ["network", "sign", "--keys", f"keys-{party}", "network", *(f"--confirm={it}" for it in self.fingerprints.values())]
            self.run(*sign, "--accept", re.search(r"--accept ([0-9a-f]{64})", self.run(*sign, check=False))[1])

    def make_settings(self, node, *words):
        own = ["--cores", 4, "--memory-mib", 512, "--host", "127.0.0.1"] if node.role == "worker" else \
            ["--registrar", "--name", node.name, "--listen", self.address(node), "--catalog", node.home / "catalog", "--queries-per-day", 1_000_000]
        self.run("party", node.role, "--keys", f"keys-{node.party}", "--network", "network", "--revoked", self.folder / "revoked",
                 "--store", node.home / "store", "--out", node.config, *own, *words)

    def enrol(self):
        for name, role in CLIENTS.items():
            if not (self.folder / f"{name}.key").exists():
                self.run("enrol", "apply", *role, "--key", f"{name}.key", "--out", f"{name}.application")
            for party in PARTIES:
                self.run("party", "certify", "--keys", f"keys-{party}", *role, "--out", f"from-{party}", f"{name}.application")
            self.run("enrol", "finish", "--key", f"{name}.key", "--network", "network", "--out", self.network.net / f"profiles/{name}.toml",
                     *(f"from-{it}" for it in PARTIES))

    def found(self):
        for folder in (self.folder, self.network.net / "profiles"):
            folder.mkdir(parents=True)
        (self.folder / "revoked").touch()
        for party in PARTIES:
            self.make_keys(party)
        self.agree()
        for node in self.network.nodes:
            for part in ("config", "run", "logs", "store", "catalog", node.name):
                (node.home / part).mkdir(parents=True, exist_ok=True)
            node.pid_file.touch()
            self.make_settings(node)
        self.enrol()

    def roll(self, nodes, earlier_keys_at=None):
        for node in nodes:
            with self.network.down([node]):
                self.make_settings(node, *["--with-earlier-keys"] * (node.party == earlier_keys_at))
            time.sleep(0.5)

    def settings_and_profiles(self):
        return {path: path.read_bytes() for path in [*(node.config for node in self.network.nodes), *self.network.net.glob("profiles/*.toml")]}

    def restart_on(self, contents):
        with self.network.down(self.network.nodes):
            for path, content in contents.items():
                path.with_suffix(".new").write_bytes(content)
                shutil.copymode(path, path.with_suffix(".new"))
                path.with_suffix(".new").rename(path)

    @contextlib.contextmanager
    def mistake(self, text):
        """All three run on wrong settings for longer than the short timers, and then on the right ones again."""
        right = self.settings_and_profiles()
        with self.network.fault(text):
            yield
            time.sleep(12)
            self.restart_on(right)

    def await_new_snapshot(self):
        """The newest snapshot, once one has been made that the party can only have signed with its new key."""
        before = self.recorder.until_decided(self.recorder.status)["out"][0]["snapshot"]
        for _ in range(600):
            if self.recorder.newest_answered > before + 1:
                break
            time.sleep(0.1)
        return max(it["snapshot"] for it in self.recorder.until_decided(self.recorder.status)["out"])

    def retire(self, party, last_snapshot):
        self.publish(party, "retire", "--keys", f"keys-{party}", "--last-snapshot", last_snapshot)
        self.agree()

    def open_window(self, party):
        """For a minute or two. One hospital falls silent in it, so that the others wait for its end, and a fault strikes them there."""
        network, end = self.network, 60 * math.ceil(time.time() / 60 + 1.2)
        with network.fault("a new upload window"):
            self.agree("--upload-window", "-".join(time.strftime("%H:%M", time.gmtime(it)) for it in (end - 3600, end)))
            self.roll(network.nodes)
        self.recorder.write(kind="window", began=time.time(), ended=end)
        time.sleep(network.dice.uniform(5, 25))
        self.recorder.silent_until = end + 10
        time.sleep(max(0, end - 25 - time.time()))
        network.single[network.dice.choice(sorted(network.single))](party)
        time.sleep(max(0, end + 10 - time.time()))

    def rotate(self, party):
        """The three steps of section 4, with the two mistakes that once lost batches."""
        nodes, earlier = self.network.nodes, self.settings_and_profiles()
        with self.network.fault(f"new keys at party {party}"):
            self.make_keys(party, "--replaces", f"keys-{party}")
            self.agree()
            self.roll(nodes, earlier_keys_at=party)
            self.enrol()
        # A call that is under way has not taken the new network file.
        self.recorder.await_running_calls()
        with self.network.fault(f"nodes on new keys at party {party}"):
            self.roll(self.network.of(party))
        self.await_new_snapshot()
        self.recorder.earlier_keys_until = math.inf
        with self.mistake("settings from before a change of keys"):
            self.restart_on(earlier)
        self.recorder.earlier_keys_until = time.time()
        newest = self.await_new_snapshot()
        with self.mistake("a key retired too early"):
            self.retire(party, max(1, newest // 4))
            with self.network.down(nodes):
                for node in nodes:
                    self.make_settings(node)
        with self.network.fault(f"old keys retired at party {party}"):
            self.retire(party, newest)
            self.roll(nodes)
            self.enrol()
