"""The check itself ends. `.ci/run` runs these: python3 -B scripts/promises/test_waits.py"""

import importlib
import itertools
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock, patch

import disasters

# It has no annotations.
record: Any = importlib.import_module("record")


class Waits(unittest.TestCase):
    def restored_with(self, heads: list[int]) -> list[int]:
        """The parties that `restore_several` restores, if their backups have these snapshots."""
        def back_up(_: Any, party: int) -> dict[str, Any]:
            return {"code": 0, "out": f"The backup has snapshot {heads[party]}, and 4 checked share objects", "err": ""}

        network = MagicMock()
        network.dice.choice.return_value = 3
        with patch("time.sleep"), patch("upkeep.back_up", back_up), patch("upkeep.reopen"), patch("disasters.restore") as restore:
            disasters.restore_several(network, 0)
        return [call.args[2] for call in restore.call_args_list]

    def test_nobody_is_restored_if_one_party_alone_has_the_newest_snapshot(self) -> None:
        self.assertEqual([self.restored_with(heads) for heads in ([7, 7, 7], [8, 8, 7], [8, 7, 7])], [[0, 1, 2], [0, 1, 2], []])

    def test_a_call_is_given_up_though_the_load_never_ends(self) -> None:
        with tempfile.TemporaryDirectory() as work:
            recorder = record.Recorder(MagicMock(work=Path(work), minutes=2, long_s=0, seed=1, policy="open"))
            clock = itertools.count(time.time(), 60)
            # An hour's worth of refusals. One more call raises StopIteration.
            refuse = MagicMock(side_effect=[{"code": 3, "id": 1}] * 60)
            with patch("time.sleep"), patch("time.time", lambda: next(clock)), patch.object(recorder, "write") as write:
                recorder.until_decided(refuse)
        self.assertEqual(write.call_args.kwargs["kind"], "gave up")


if __name__ == "__main__":
    unittest.main()
