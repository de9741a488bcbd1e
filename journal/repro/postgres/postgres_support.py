"""Makes postgres/postgres_harness.py of $CROSSCUT_REPRO, or else of ../shared/repro, importable."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "postgres"))
