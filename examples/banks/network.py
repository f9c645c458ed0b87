"""Starts a local chain, two banks and a dealer, with their databases, hooks and proxies."""

import base64
import json
import os
import random
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

from client import Json
from postgres import PostgresServer

SOURCE_DIRECTORY = Path(__file__).resolve().parent
SERVICE_PORT = 7410
PARTICIPANT_PORT = 7411
HOOK_PORT = 7412
PROXY_PORT = 7413
START_TIMEOUT_S = 120
DEPOSIT = "10000000"


@dataclass
class Options:
    replica_count: int = 1
    slot_ms: int = 750
    round_trip_ms: float = 0
    fault_rate: float = 0
    # The number of processes that share the port of each hook and each proxy.
    worker_count: int = 1
    hook_script: str = "hook.py"


class Process:
    """A program that listens on `host` and `port`, and can be killed and started again."""

    def __init__(self, command: list[str], host: str, port: int, log_path: Path) -> None:
        self.command = command
        self.host = host
        self.port = port
        self.url = f"http://{host}:{port}"
        self.log_path = log_path
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def wait_until_listening(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while self.process.poll() is None and time.monotonic() < deadline:
            with socket.socket() as connection:
                if connection.connect_ex((self.host, self.port)) == 0:
                    return
            time.sleep(0.05)
        raise RuntimeError(f"{self.log_path} has not started:\n{self.log_path.read_text()[-2000:]}")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


@dataclass
class Participant:
    name: str
    bic: str
    role: str
    account: str
    message_key: str
    host: str
    replicas: list[Process] = field(default_factory=list)
    hook: Process = field(init=False)

    def list_urls(self) -> list[str]:
        return [replica.url for replica in self.replicas]

    def restart_replicas(self) -> None:
        for replica in self.replicas:
            replica.kill_process()
            replica.start_process()
        for replica in self.replicas:
            replica.wait_until_listening()


class Network:
    """Its files are in the current directory. `resources` stops its processes."""

    def __init__(self, tilbury: str, options: Options, resources: ExitStack) -> None:
        self.tilbury = tilbury
        self.options = options
        self.resources = resources
        self.processes: list[Process] = []
        # Each process has its own loopback address, so that no other takes its port in a restart.
        self.subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        self.token = secrets.token_hex(32)
        Path("token").write_text(self.token)
        self.postgres = PostgresServer()
        resources.callback(self.postgres.remove_server)
        self.start_chain()
        self.directory_key = self.generate_key("directory.key")
        self.alpha = self.create_participant("alpha", "ALPHUS33", "bank", 10)
        self.beta = self.create_participant("beta", "BETADEFF", "bank", 20)
        self.dealer = self.create_participant("dealer", "DEALGB2L", "dealer", 30)
        self.participants = [self.alpha, self.beta, self.dealer]
        self.fund_accounts()
        self.create_certificate()
        self.sign_directory(1, self.participants, timedelta(days=1), "directory.json")
        for participant in self.participants:
            self.start_participant(participant)
        for process in self.processes:
            process.wait_until_listening()

    def run_tilbury(self, *arguments: str) -> Json:
        """Returns the last line that the command prints."""
        output = subprocess.run([self.tilbury, "--json", *arguments], capture_output=True)
        if output.returncode != 0:
            raise RuntimeError(f"tilbury {' '.join(arguments)}: {output.stdout + output.stderr!r}")
        result: Json = json.loads(output.stdout.splitlines()[-1])
        return result

    def fetch_balances(self, account: str) -> dict[str, Decimal]:
        """Returns the proven balances, from a program that shares no state with a service."""
        balances = self.run_tilbury("balance", *self.chain, account)["balances"]
        return {balance["asset"]: Decimal(balance["value"]) for balance in balances}

    def generate_key(self, path: str) -> str:
        arguments = ["key", "generate", "--unencrypted", "--kind", "account", "--output", path]
        return str(self.run_tilbury(*arguments)["public_key"])

    def start_chain(self) -> None:
        stop_command = [self.tilbury, "devnet", "down", "--dir", "net"]
        self.resources.callback(subprocess.run, stop_command, capture_output=True)
        options = ["--standby", "0", "--accounts", "10", "--slot-ms", str(self.options.slot_ms)]
        self.gateway_urls = self.run_tilbury("devnet", "up", "--dir", "net", *options)[
            "gateway_urls"
        ]
        self.chain = ["--genesis", "net/genesis.json", "--gateway", ",".join(self.gateway_urls)]

    def create_participant(self, name: str, bic: str, role: str, host_index: int) -> Participant:
        self.postgres.run_sql("postgres", f"CREATE DATABASE {name}")
        Path(f"{name}.secret").write_bytes(base64.b64encode(secrets.token_bytes(32)))
        account = self.generate_key(f"{name}.key")
        message_key = self.generate_key(f"{name}-messages.key")
        return Participant(name, bic, role, account, message_key, f"{self.subnet}.{host_index}")

    def fund_accounts(self) -> None:
        issuer = [*self.chain, "--key", "net/keys/authority.key"]
        authority = json.loads(Path("net/genesis.json").read_text())["authority"]
        terms = ["--decimals", "2", "--fee", "0.01", "--account-price", "0.10"]
        self.run_tilbury(
            "authority", "add-asset", *issuer, *terms, "--code=EUR", "--issuer", authority
        )
        rows = ["to,amount,asset"]
        for asset in ["USD", "EUR"]:
            amount = ["--asset", asset, "--amount", DEPOSIT + "0"]
            self.run_tilbury("issuer", "mint", *issuer, *amount, "--new-order")
            rows += [
                f"{participant.account},{DEPOSIT},{asset}" for participant in self.participants
            ]
        Path("deposits.csv").write_text("\n".join(rows) + "\n")
        self.run_tilbury("transfer", *issuer, "--file", "deposits.csv", "--new-order")

    def create_certificate(self) -> None:
        names = ",".join(f"IP:{participant.host}" for participant in self.participants)
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=demo"
        )
        command += " -keyout tls.key -out tls.crt -addext basicConstraints=CA:FALSE"
        command += f" -addext subjectAltName={names}"
        subprocess.run(command.split(), check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = str(Path("tls.crt").resolve())
        os.environ["no_proxy"] = os.environ["NO_PROXY"] = "127.0.0.0/8"

    def sign_directory(
        self, serial: int, participants: list[Participant], lifetime: timedelta, output_path: str
    ) -> None:
        lines = [f"serial = {serial}"]
        for participant in participants:
            lines += [
                "[[participants]]",
                f'bic = "{participant.bic}"',
                f'name = "{participant.name.title()}"',
                f'role = "{participant.role}"',
                f'account = "{participant.account}"',
                f'message_keys = ["{participant.message_key}"]',
                f'url = "https://{participant.host}:{PROXY_PORT}"',
            ]
        Path("participants.toml").write_text("\n".join(lines) + "\n")
        expiry = (datetime.now(UTC) + lifetime).isoformat()
        arguments = ["--genesis", "net/genesis.json", "--key", "directory.key", "--until", expiry]
        self.run_tilbury(
            "directory", "sign", "participants.toml", *arguments, "--output", output_path
        )

    def start_process(self, name: str, command: list[str], host: str, port: int) -> Process:
        process = Process(command, host, port, Path(f"{name}.log"))
        self.resources.callback(process.kill_process)
        self.processes.append(process)
        return process

    def build_service_command(self, participant: Participant, host: str) -> list[str]:
        name = participant.name
        return [
            *[self.tilbury, "serve", *self.chain, "--key", f"{name}.key", "--accept-key-price"],
            *["--token-file", "token", "--listen", f"{host}:{SERVICE_PORT}"],
            *["--bic", participant.bic, "--message-key", f"{name}-messages.key"],
            *["--directory", "directory.json", "--directory-key", self.directory_key],
            *["--database", self.postgres.format_url(name)],
            *[
                "--hook",
                f"http://{participant.host}:{HOOK_PORT}",
                "--hook-secret",
                f"{name}.secret",
            ],
            *["--participant-listen", f"{host}:{PARTICIPANT_PORT}"],
        ]

    def start_participant(self, participant: Participant) -> None:
        name = participant.name
        hook_script = str(SOURCE_DIRECTORY / self.options.hook_script)
        command = [sys.executable, hook_script, participant.host, str(HOOK_PORT), f"{name}.secret"]
        participant.hook = self.start_process(f"{name}-hook", command, participant.host, HOOK_PORT)
        for index in range(1, self.options.worker_count):
            self.start_process(f"{name}-hook-{index}", command, participant.host, HOOK_PORT)
        for index in range(self.options.replica_count):
            host = participant.host[:-1] + str(index + 1)
            command = self.build_service_command(participant, host)
            replica = self.start_process(f"{name}-{index}", command, host, SERVICE_PORT)
            participant.replicas.append(replica)
        command = [
            *[
                sys.executable,
                str(SOURCE_DIRECTORY / "proxy.py"),
                participant.host,
                str(PROXY_PORT),
            ],
            *[f"http://{replica.host}:{PARTICIPANT_PORT}" for replica in participant.replicas],
            *["--round-trip-ms", str(self.options.round_trip_ms)],
            *["--fault-rate", str(self.options.fault_rate)],
        ]
        for index in range(self.options.worker_count):
            self.start_process(f"{name}-proxy-{index}", command, participant.host, PROXY_PORT)


@contextmanager
def start_network(tilbury: str, options: Options) -> Iterator[Network]:
    """Runs a network in a temporary directory, which is the current one meanwhile."""
    tilbury = str(Path(tilbury).resolve())
    # The nodes and the database server would outlive a process that a signal ends at once.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as resources:
        directory = resources.enter_context(tempfile.TemporaryDirectory(prefix="tilbury-banks-"))
        resources.callback(os.chdir, Path.cwd())
        os.chdir(directory)
        os.umask(0o077)
        os.environ["XDG_STATE_HOME"] = f"{directory}/state"
        yield Network(tilbury, options, resources)
