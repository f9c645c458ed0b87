"""A copy of the recorded history for each test."""

import shutil
import tarfile
from pathlib import Path

import pytest

from .tampering import HistoryEditor


@pytest.fixture(scope="session")
def recorded_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Four seats and 18 s. Faults: three kills from 1 to 2 s, and no quorum from 7 to 9 s."""
    directory = tmp_path_factory.mktemp("recorded")
    with tarfile.open(Path(__file__).with_name("history.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 adds it.
        archive.extractall(directory)
    return directory


@pytest.fixture
def editor(recorded_directory: Path, tmp_path: Path) -> HistoryEditor:
    return HistoryEditor(shutil.copytree(recorded_directory, tmp_path / "history"))
