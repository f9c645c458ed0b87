"""A private PostgreSQL server from Debian's package, on a Unix socket."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path


class PostgresServer:
    def __init__(self) -> None:
        directories = Path("/usr/lib/postgresql").glob("*/bin")
        self.program_directory = max(directories, key=lambda path: float(path.parent.name))
        self.directory = Path(tempfile.mkdtemp(prefix="tilbury-postgres-"))
        # PostgreSQL does not run as root.
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(self.directory, self.user)
        options = ["--username=bank", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        self.run_program("initdb", *options, "data")
        self.start_server()

    def run_program(self, name: str, *arguments: str) -> str:
        command = [str(self.program_directory / name), *arguments]
        return subprocess.check_output(command, cwd=self.directory, user=self.user, text=True)

    def start_server(self) -> None:
        options = f"-h '' -k '{self.directory}' -N 200"
        self.run_program("pg_ctl", "start", "--pgdata=data", "--log=log", "--options", options)

    def abort_server(self) -> None:
        """Ends the server without a checkpoint, as a crash does."""
        self.run_program("pg_ctl", "stop", "--pgdata=data", "--mode=immediate")

    def remove_server(self) -> None:
        if (self.directory / "data/postmaster.pid").exists():
            self.abort_server()
        shutil.rmtree(self.directory)

    def format_url(self, database: str) -> str:
        return f"postgres:///{database}?host={self.directory}&user=bank"

    def run_sql(self, database: str, statement: str) -> str:
        options = ["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--command", statement]
        return self.run_program("psql", self.format_url(database), *options).strip()
