"""What tests of commands on saved maps share."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from programs import RIPPLEMAP, ROOT

SHOP_FILE = Path(ROOT, "src/questions/query/testdata/shop.json")
SHOP = f"--map={SHOP_FILE}"


class CommandCase(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def save(self, name: str, *lines: object) -> str:
        (self.folder / name).write_text("".join(json.dumps(line) + "\n" for line in lines))
        return str(self.folder / name)

    def run_command(self, *arguments: str, exit_code: int = 0) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([RIPPLEMAP, *arguments], capture_output=True, text=True, check=False)
        self.assertEqual(result.returncode, exit_code, result.stderr)
        return result

    def ask(self, *arguments: str, exit_code: int = 0) -> Any:
        return json.loads(self.run_command(*arguments, "--format=json", exit_code=exit_code).stdout)
