#!/usr/bin/env python3
"""KB2304: the agent restarts between a divergence and the reseed, and a service keeps a position of the old primary.

The control omits the restart. The steps are those of the control of replica_position_flags_again.py.
"""

import argparse
import os
import sys
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true", help="leave out the trigger")
options = [] if parser.parse_args().control else ["--restart-agent"]
script = Path(__file__).with_name("replica_position_flags_again.py")
os.execv(sys.executable, [sys.executable, "-B", str(script), "--control", *options])
